//! What a user's folder keeps of the links and flags that she gives once.

use super::*;

/// A user who has joined, and whose client has been killed.
fn joined(net: &Devnet) -> Home {
    let link = text(&wallet(&friend(net), &["gift", "2GB", "--invite"])["link"]);
    let phone = home(net, "phone");
    let _user = User::start(net, &phone, &["--invite", &link]);
    wait("relays to be saved", || net.path("phone/data/relays").exists().then_some(()));
    phone
}

#[test]
fn an_invitation_that_is_redeemed_while_the_client_is_stopped_leaves_its_relays() {
    let net = Devnet::without_validators(1);
    let phone = joined(&net);
    let link = text(&wallet(&friend(&net), &["gift", "1GB", "--invite"])["link"]);
    let mut invitation: Invitation = link.parse().unwrap();
    let mut new = invitation.relays[0].clone();
    new.contact.relay = SecretKey::generate().id();
    invitation.relays.push(new.clone());

    assert_eq!(wallet(&phone, &["redeem", &invitation.to_string()])["amount"], GB);
    let known: Invitation = text(&wallet(&phone, &["invite"])["link"]).parse().unwrap();
    assert!(known.relays.contains(&new), "the invitation's relay was dropped");
    assert_eq!(known.relays.len(), 2);
}

#[test]
fn a_newer_invitation_changes_one_line_of_a_linked_settings_file() {
    let net = Devnet::without_validators(1);
    let phone = joined(&net);
    let [old, new] = [&["invite"][..], &["gift", "1GB", "--invite"]]
        .map(|command| text(&wallet(&friend(&net), command)["link"]));
    let typed =
        |link| format!("# proxy_password = 'only copy'\ninvite = \"{link}\" # Ann\nudp = true\n");
    let target = net.path("dotfile.toml");
    fs::write(&target, typed(&old)).unwrap();
    let settings = net.path("phone/client.toml");
    fs::remove_file(&settings).unwrap();
    std::os::unix::fs::symlink(&target, &settings).unwrap();

    drop(User::start(&net, &phone, &["--invite", &new]));
    assert_eq!(fs::read_to_string(&settings).unwrap(), typed(&new));
    assert!(settings.is_symlink());
}

#[test]
fn a_client_whose_settings_cannot_be_written_starts_with_a_newer_invitation() {
    let net = Devnet::without_validators(1);
    let phone = joined(&net);
    // No file can be written while a folder is in the place of its draft.
    fs::create_dir(net.path("phone/client.toml.draft")).unwrap();
    let link = text(&wallet(&friend(&net), &["invite"])["link"]);
    let user = User::start(&net, &phone, &["--invite", &link]);
    Origin::start().download(&user.node, Proxy::Socks, 1000);
}

#[test]
fn a_network_file_that_was_given_once_may_be_deleted() {
    let net = Devnet::without_validators(1);
    let phone = joined(&net);
    let download = net.path("download.toml");
    let flag = ["--network", download.to_str().unwrap()];
    fs::copy(net.path("network.toml"), &download).unwrap();
    drop(User::start(&net, &phone, &flag));
    fs::remove_file(&download).unwrap();

    wallet(&phone, &["balance"]);
    let named = failure(&["wallet", "balance", &phone[0], &phone[1], flag[0], flag[1]]);
    assert!(named.contains("download.toml"), "{named}");
    let user = User::start(&net, &phone, &[]);
    Origin::start().download(&user.node, Proxy::Socks, 1000);
}

#[test]
fn what_root_writes_to_a_settings_file_that_a_container_mounts_is_kept() {
    let net = Devnet::without_validators(1);
    let phone = joined(&net);
    let link = text(&wallet(&friend(&net), &["invite"])["link"]);
    let settings = net.path("phone/client.toml");
    let mut client = Command::new("unshare");
    client.args(["--mount", "sh", "-c", r#"mount --bind "$0" "$0" && exec "$@""#]).arg(&settings);
    client.args([env!("CARGO_BIN_EXE_tollgate"), "client", "--json", "--invite", &link]);
    let mut client =
        Killed(client.args(&phone).args(ANY_PORTS).stdout(Stdio::piped()).spawn().unwrap());
    BufReader::new(client.0.stdout.take().unwrap()).lines().next().expect("it exited").unwrap();

    let kept: toml::Table = fs::read_to_string(&settings).unwrap().parse().unwrap();
    assert_eq!(kept["invite"].as_str(), Some(&*link));
    assert!(!net.path("phone/client.toml.draft").exists());
}
