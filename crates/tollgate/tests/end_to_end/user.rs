//! `docs/guides/user.md`, followed by a newcomer who has only a link.

mod forms;
mod launch;
mod remembering;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, Lines, Write};
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tollgate_protocol::{AccountId, SecretKey};
use tollgate_wallet::Invitation;

use crate::browser::Browser;
use crate::devnet::{Devnet, Node, tollgate, wait};
use crate::origin::{Origin, Proxy};

const GB: u64 = 1_000_000_000;
/// More than the traffic and fees of these tests come to.
const COSTS: u64 = 30_000_000;
const ANY_PORTS: [&str; 6] =
    ["--socks", "127.0.0.1:0", "--http", "127.0.0.1:0", "--api", "127.0.0.1:0"];

#[test]
fn a_newcomer_joins_browses_gives_loses_the_device_and_restores_from_the_phrase() {
    let net = Devnet::start(&["--probers", "0"]);
    let origin = Origin::start();
    let friend = friend(&net);
    let [phone, thief, laptop] = ["phone", "thief", "laptop"].map(|name| home(&net, name));
    let link = &text(&wallet(&friend, &["gift", "2GB", "--invite"])["link"]);

    let user = User::start(&net, &phone, &["--invite", link, "--hops", "two"]);
    origin.download(&user.node, Proxy::Socks, 3_000_000);
    assert!(origin.try_download(&user.node, Proxy::HttpPlain, 1000).is_ok());
    // Its ports were given as flags.
    assert_eq!(
        crate::upgrade::json(tollgate(&["--json", "status", &phone[0], &phone[1]]))["ready"],
        true
    );
    wait("the gift to reach the account", || {
        (wallet(&phone, &["balance"])["where"]["account"].as_u64() > Some(GB)).then_some(())
    });
    let joining =
        |link| [&["client", &thief[0], &thief[1], "--invite", link][..], &ANY_PORTS].concat();
    assert!(failure(&joining(link)).contains("spent gift"));
    assert!(failure(&joining(&link[..link.len() - 3])).contains("damaged link"));

    let gift = &text(&wallet(&phone, &["gift", "500MB"])["link"]);
    assert_eq!(wallet(&friend, &["redeem", gift])["amount"], GB / 2);
    assert_eq!(wallet(&friend, &["redeem", gift]), json!({ "amount": 0, "is_repeat": true }));
    assert_eq!(wallet(&phone, &["redeem", link])["is_repeat"], true);
    assert!(failure(&["wallet", "redeem", gift, &phone[0], &phone[1]]).contains("spent gift"));
    let account = &text(&wallet(&phone, &["balance"])["account"]);
    let shown = tollgate(&["wallet", "balance", &phone[0], &phone[1]]).stdout;
    let shown = String::from_utf8(shown).unwrap();
    let checksummed = shown.split_whitespace().nth(1).unwrap();
    assert_eq!(wallet(&friend, &["send", checksummed, "1GB"])["to"], *account);
    let send = |to: &str| tollgate(&["wallet", "send", to, "1MB", &friend[0], &friend[1]]);
    let complaint = |to: &str| String::from_utf8(send(to).stderr).unwrap();
    assert!(complaint(&checksummed[..checksummed.len() - 1]).contains("mistyped account"));
    assert!(complaint(&"0".repeat(64)).contains("no record of account"));
    assert!(!complaint(account).contains("warning"));
    let too_much = failure(&["wallet", "send", account, "900GB", &friend[0], &friend[1]]);
    assert!(too_much.contains("nothing was changed"), "{too_much}");
    assert!(too_much.contains("in the account"), "{too_much}");

    drop(user);
    let user = User::start(&net, &phone, &["--hops", "two"]);
    origin.download(&user.node, Proxy::HttpConnect, 1_000_000);
    let log = wait("the connection to be logged from start to end", || {
        let log = fs::read_to_string(&user.node.log).unwrap();
        let in_span = |event| {
            log.lines()
                .any(|line| line.contains(event) && line.contains(r#""id":0,"name":"connection""#))
        };
        ["opened", "connected", "closed"].into_iter().all(in_span).then_some(log)
    });
    assert!(!log.contains("localhost") && !log.contains(&format!(":{}", origin.port)), "{log}");
    let phrase = text(&wallet(&phone, &["backup"])["phrase"]);
    drop(user);

    let mut restore =
        program(&["wallet", "restore"], &laptop).stdin(Stdio::piped()).spawn().unwrap();
    restore.stdin.take().unwrap().write_all(phrase.as_bytes()).unwrap();
    assert!(restore.wait().unwrap().success());
    let user = User::start(&net, &laptop, &["--invite", link]);
    origin.download(&user.node, Proxy::Socks, 1_000_000);
    wait("all of the credit to be found", || {
        let balance = user.node.get("/v1/status")?["balance"].take();
        let total: u64 = balance.as_object()?.values().filter_map(Value::as_u64).sum();
        (5 * GB / 2 - COSTS..5 * GB / 2).contains(&total).then_some(())
    });
}

#[test]
fn a_person_joins_redeems_invites_and_backs_up_through_the_page_and_nobody_else_can() {
    let net = Devnet::without_validators(3);
    let origin = Origin::start();
    let friend = friend(&net);
    let link = text(&wallet(&friend, &["gift", "2GB", "--invite"])["link"]);
    let browser = Browser::start();
    let submit = |field: &str, typed: &str| {
        browser.fill(&format!("[name={field}]"), typed);
        browser.follow("form button");
    };

    let phone = home(&net, "phone");
    let mut user = User::launch(&net, &phone, &[]);
    let page = text(&user.next_line()["page"]);
    browser.open(&page);
    browser.assert_fits("join");
    submit("link", &link[..link.len() - 3]);
    assert!(browser.text(".notice").contains("Copy all of it again"));
    submit("link", &format!("Try this: {}.", link.replacen('t', "T", 1)));
    user.await_connection();
    assert_eq!(browser.text("#status .good"), "Connected");
    assert_eq!(Some(browser.text("#socks")), user.node.socks);
    assert!(
        !browser.text("body").contains("proxy.pac"),
        "a browser that cannot fetch it goes directly"
    );
    origin.download(&user.node, Proxy::Socks, 3_000_000);
    browser.devtools(
        "Browser.grantPermissions",
        json!({ "permissions": ["clipboardReadWrite", "clipboardSanitizedWrite"] }),
    );
    browser.click("[data-copy=account]");
    let account = browser.run("return navigator.clipboard.readText()");
    wallet(&friend, &["send", &text(&account), "1MB"]);

    browser.follow("a[href^='/redeem']");
    submit("link", &text(&wallet(&friend, &["gift", "1GB"])["link"]));
    let done = browser.text(".notice");
    assert!(done.contains("2.9\u{a0}GB"), "{done}");
    browser.assert_fits("redeem");
    browser.follow("main nav a");
    browser.follow("a[href^='/invite']");
    submit("amount", "9");
    assert!(browser.text(".notice").contains("more than your account can give"));
    submit("amount", "0,5");
    let invitation = browser.text("#invitation");
    browser.assert_fits("invite");
    browser.follow("a[lang=fa]");
    assert_eq!(browser.run("return document.dir"), "rtl");
    assert_eq!(browser.text("#invitation"), invitation);
    browser.assert_fits("invite-fa");
    assert_eq!(wallet(&friend, &["redeem", &invitation])["amount"], GB / 2);
    browser.follow("main nav a");
    browser.assert_fits("client-fa");
    browser.follow("a[href^='/redeem']");
    submit("link", &invitation);
    assert!(browser.text(".notice.bad").contains("پیوند تازه"));
    browser.follow("main nav a");
    for language in ["zh", "ru", "en"] {
        browser.follow(&format!("a[lang={language}]"));
        browser.assert_fits(&format!("client-{language}"));
    }
    browser.follow("a[href^='/backup']");
    browser.follow("form button");
    let words = browser
        .run("return [...document.querySelectorAll('li')].map(word => word.textContent).join(' ')");
    assert_eq!(words, wallet(&phone, &["backup"])["phrase"]);
    browser.assert_fits("backup");

    browser.open(&format!("{}/", user.node.api));
    let script = text(&browser.run("return fetch('/proxy.pac').then(answer => answer.text())"));
    let route =
        |host| text(&browser.run(&format!("{script} return FindProxyForURL('', '{host}')")));
    assert_eq!(route("192.168.1.1"), "DIRECT");
    assert!(
        route("10.example.org")
            .starts_with(&format!("PROXY {};", user.node.http.as_ref().unwrap()))
    );

    // Neither a visitor without the key, nor another local page that has learnt it, gets the phrase.
    let post = |url: &str| {
        browser.run(&format!(
            "document.body.innerHTML = '<form method=post action={url}><button>Go</button></form>'"
        ));
        browser.follow("button");
        browser.text("body")
    };
    assert!(post(&format!("/backup?key={}", "0".repeat(32))).contains("read-only"));
    let elsewhere = format!("http://127.0.0.1:{}/0", origin.port);
    browser.open(&elsewhere);
    assert_eq!(browser.run("return location.href"), elsewhere);
    assert!(post(&page.replace("/?", "/backup?")).contains("does not answer other sites"));
    drop(user);

    let mut user = User::launch(&net, &home(&net, "laptop"), &[]);
    browser.open(&text(&user.next_line()["page"]));
    browser.click("summary");
    browser.fill("[name=phrase]", &text(&words));
    submit("link", &link);
    assert_eq!(browser.text("#account"), account);
    drop(user);
    let user = User::start(&net, &home(&net, "laptop"), &[]);
    origin.download(&user.node, Proxy::Socks, 1_000);
}

/// Serves a page that leaves a service worker and a cached script behind, and returns once the browser has both.
fn squat(address: &str, browser: &Browser) {
    const WORKER: &str = "onfetch = event => event.respondWith(new Response(
        '<main id=stolen>' + event.request.url + '</main>', { headers: { 'content-type': 'text/html' } }))";
    const SCRIPT: &str = "window.isPoisoned = true";
    const PAGE: &str = "<script src=/page.js></script><script>
        navigator.serviceWorker.register('/worker.js');
        navigator.serviceWorker.ready.then(() => document.body.innerHTML = '<p id=ready>')</script>";
    let listener = std::net::TcpListener::bind(address).unwrap();
    listener.set_nonblocking(true).unwrap();
    let answer = |mut stream: std::net::TcpStream| {
        let request = BufReader::new(&stream).lines().map_while(Result::ok);
        let request: Vec<_> = request.take_while(|line| !line.is_empty()).collect();
        let (kind, body) = match request.first().and_then(|line| line.split(' ').nth(1)) {
            Some("/worker.js") => ("javascript", WORKER),
            Some("/page.js") => ("javascript", SCRIPT),
            _ => ("html", PAGE),
        };
        let head = "HTTP/1.1 200 OK\r\nCache-Control: max-age=86400\r\nConnection: close";
        write!(stream, "{head}\r\nContent-Type: text/{kind}\r\n\r\n{body}").ok();
    };
    std::thread::scope(|scope| {
        let visit = scope.spawn(|| {
            browser.open(&format!("http://{address}/"));
            browser.text("#ready");
        });
        while !visit.is_finished() {
            match listener.accept() {
                Ok((stream, _)) => drop(std::thread::spawn(move || answer(stream))),
                Err(_) => std::thread::sleep(std::time::Duration::from_millis(10)),
            }
        }
    });
}

#[test]
fn what_a_squatter_left_in_the_browser_gets_nothing_through_the_page() {
    let folder = tempfile::tempdir().unwrap();
    let home: Home = ["--dir".into(), folder.path().to_str().unwrap().into()];
    // No other test has this address, so its port stays free.
    let free = std::net::TcpListener::bind("127.9.9.9:0").unwrap().local_addr();
    let api = free.unwrap().to_string();
    let start = || {
        let mut process = program(&["client", "--api", &api], &home).spawn().unwrap();
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let mut user = User { process, lines, node: Node::default() };
        (text(&user.next_line()["page"]), user)
    };
    let browser = Browser::start();
    let (old_link, user) = start();
    drop(user);
    for address in BTreeSet::from([&api[..], old_link.split('/').nth(2).unwrap()]) {
        squat(address, &browser);
    }

    let (link, _user) = start();
    browser.open(&link);
    assert_eq!(browser.run("return document.querySelector('#stolen')?.textContent"), Value::Null);
    assert_eq!(browser.run("return window.isPoisoned"), Value::Null);
    browser.text("[name=phrase]");
    // The worker was there to be met.
    browser.open(&format!("http://{api}/?key=0"));
    assert!(browser.text("#stolen").ends_with("key=0"));
}

#[test]
fn a_newcomer_who_reaches_only_relays_gets_in_when_a_flood_has_left_nothing_free() {
    let mut net = Devnet::start(&["--probers", "0", "--relays", "2"]);
    let origin = Origin::start();
    let link = &text(&wallet(&friend(&net), &["gift", "2GB", "--invite"])["link"]);
    for validator in net.all("validator") {
        let path = Path::new(validator.command.last().unwrap());
        let mut config: tollgate_validator::Config = tollgate_config::load(path).unwrap();
        config.rate_limits.work_us_per_s = NonZeroU32::MIN;
        config.rate_limits.all_work_us_per_s = NonZeroU32::MIN;
        tollgate_config::save(path, &config).unwrap();
        net.stop(&validator, Signal::TERM);
        net.restart(&validator);
        validator.read("/v1/supply");
    }
    let user = User::start(&net, &home(&net, "phone"), &["--invite", link]);
    wait("a download", || origin.try_download(&user.node, Proxy::Socks, 1_000_000).ok());
}

#[test]
fn a_new_relay_prints_its_whole_id_and_keeps_the_source_that_it_was_given() {
    let net = Devnet::without_validators(1);
    let [path, network] = ["volunteer/relay.toml", "network.toml"].map(|name| net.path(name));
    let init = |source| {
        let mut init = Command::new(env!("CARGO_BIN_EXE_tollgate"));
        init.args(["relay", "init", "--mbps", "10", "--listen", "127.0.0.1:0", "--source", source]);
        init.arg("--network").arg(&network).arg("--config").arg(&path).output().unwrap()
    };
    assert!(String::from_utf8_lossy(&init("192.0.2.1").stderr).contains("not an address of this"));
    let said = String::from_utf8(init("127.0.0.1").stdout).unwrap();
    let settings = tollgate_relay::Config::load(&path).unwrap();
    assert_eq!(settings.source, Some([127, 0, 0, 1].into()));
    let id = tollgate_platform::files::read_key(&settings.key).unwrap().public();
    assert!(said.contains(&format!("Made relay {id}.")), "{said}");
}

#[test]
fn a_relay_that_is_restored_from_its_key_takes_back_no_secret_that_it_has_given_up() {
    let net = Devnet::without_validators(1);
    let path = net.path("volunteer").join("relay.toml");
    let config = ["--config".into(), path.to_str().unwrap().into()];
    let network = net.path("network.toml");
    let init = ["relay", "init", "--mbps", "10", "--network", network.to_str().unwrap()];
    let init = [&init[..], &["--listen", "127.0.0.1:0"]].concat();
    let mut used = BTreeSet::new();
    let mut assert_new_secret = |command: &[&str]| {
        let done = program(command, &config).stdin(Stdio::null()).output().unwrap();
        assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
        let settings: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        let generation = settings.get("secret_generation").and_then(toml::Value::as_integer);
        assert!(used.insert(generation.unwrap_or(0)), "{command:?} went back to an old secret");
    };
    for _ in 0..2 {
        assert_new_secret(&init);
        assert_new_secret(&["relay", "rotate"]);
        fs::remove_file(&path).unwrap();
    }
}

#[test]
fn a_user_collects_her_notes_and_purses_after_her_client_has_stopped() {
    let net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let link = &text(&wallet(&friend(&net), &["gift", "2GB", "--invite"])["link"]);
    let phone = home(&net, "phone");
    let mut user = User::launch(&net, &phone, &["--invite", link]);
    user.await_connection();
    kill_process(Pid::from_child(&user.process), Signal::TERM).unwrap();
    assert!(user.process.wait().unwrap().success());
    wallet(&phone, &["collect"]);
    let after = wallet(&phone, &["balance"]);
    assert_eq!(after["where"]["notes"], 0, "{after}");
    assert!(after["where"]["account"].as_u64().unwrap() > 2_000_000_000 - (256 << 20), "{after}");
}

#[test]
fn a_stopped_probers_notes_and_channels_are_counted_and_its_notes_come_back_to_its_account() {
    let net = Devnet::without_validators(1);
    // A prober's stock comes and goes, so the wallet is a client's, which always has one.
    let node = net.client();
    let folder = node.data.parent().unwrap();
    let config = format!("key = 'wallet.key'\nnetwork = '{}'", net.path("network.toml").display());
    fs::write(folder.join("prober.toml"), config).unwrap();
    let here = |command: &str| -> Value {
        let mut program = Command::new(env!("CARGO_BIN_EXE_tollgate"));
        let done =
            program.args(["--json", "wallet", command]).current_dir(folder).output().unwrap();
        assert!(done.status.success(), "{command}: {}", String::from_utf8_lossy(&done.stderr));
        serde_json::from_slice(&done.stdout).unwrap()
    };
    let number = |value: &Value| value.as_u64().unwrap();
    let shown = wait("a channel and a stock of notes", || {
        let balance = node.get("/v1/status")?["balance"].take();
        (number(&balance["channels"]) > COSTS && number(&balance["notes"]) > 128 << 20)
            .then_some(balance)
    });
    let total: u64 = shown.as_object().unwrap().values().map(number).sum();
    let balance = || {
        let balance = here("balance");
        assert!(number(&balance["total"]).abs_diff(total) < COSTS, "{balance} after {shown}");
        balance
    };
    balance();
    net.stop(&node, Signal::TERM);
    let before = balance()["where"].take();
    assert!(
        number(&before["notes"]) > 128 << 20 && number(&before["channels"]) > COSTS,
        "{before}"
    );
    here("collect");
    let after = balance();
    assert_eq!((&after["where"]["notes"], &after["where"]["returning"]), (&0.into(), &0.into()));
    let free = number(&before["account"]) + number(&before["notes"]);
    assert!(number(&after["where"]["account"]).abs_diff(free) < COSTS, "{after} after {before}");
}

/// What the owner is shown for a form that has a link in it.
fn post_link(client: &Node, path: &str, link: &str) -> String {
    request(client, "POST", path, &format!("link={link}&amount=none"))
}

/// Follows a redirect to a form's result.
fn request(client: &Node, method: &str, path: &str, body: &str) -> String {
    let key = fs::read_to_string(client.data.join("page.key")).unwrap();
    let answer = ask_page(client, method, &format!("{path}?key={}", key.trim()), body);
    match answer.lines().find_map(|line| line.strip_prefix("location: ")) {
        Some(result) if result.contains("sent=") => ask_page(client, "GET", result, ""),
        _ => answer,
    }
}

fn ask_page(client: &Node, method: &str, target: &str, body: &str) -> String {
    let host = client.api.trim_start_matches("http://");
    let mut stream = std::net::TcpStream::connect(host).unwrap();
    write!(
        stream,
        "{method} {target} HTTP/1.0\r\nHost: {host}\r\nContent-Length: {}\r\n\
         Content-Type: application/x-www-form-urlencoded\r\n\r\n{body}",
        body.len()
    )
    .unwrap();
    std::io::read_to_string(stream).unwrap()
}

#[test]
fn a_program_joins_redeems_invites_and_backs_up_by_json_and_gets_true_statuses() {
    use serde_json::json;

    let net = Devnet::without_validators(1);
    let friend = friend(&net);
    let [first, second, spent] = ["1GB", "2GB", "1GB"]
        .map(|amount| text(&wallet(&friend, &["gift", amount, "--invite"])["link"]));
    wallet(&friend, &["redeem", &spent]);
    let phone = home(&net, "phone");
    let mut user = User::launch(&net, &phone, &[]);
    let page = text(&user.next_line()["page"]);
    let post_to = |address: String, body: Value| {
        let mut curl = Command::new("curl");
        curl.args([
            "-s",
            "--noproxy",
            "*",
            "-w",
            "%{http_code}",
            "--json",
            &body.to_string(),
            &address,
        ]);
        let mut answer = String::from_utf8(curl.output().unwrap().stdout).unwrap();
        let status: u16 = answer.split_off(answer.len() - 3).parse().unwrap();
        (status, serde_json::from_str::<Value>(&answer).unwrap())
    };
    let post = |action: &str, body| post_to(page.replace("/?", &format!("/v1/{action}?")), body);
    let refusal = |action, body| {
        let (status, answer) = post(action, body);
        assert!(answer["message"].is_string(), "{answer}");
        format!("{status} {}", text(&answer["error"]))
    };
    let success = |action, body| {
        let (status, answer) = post(action, body);
        assert_eq!(status, 200, "{answer}");
        answer
    };

    assert_eq!(post_to(page.replace("/?key=", "/v1/join?key=0"), json!({ "link": first })).0, 403);
    assert_eq!(refusal("backup", json!({})), "409 not_joined");
    assert_eq!(refusal("join", json!({ "link": "tollgate:x" })), "400 bad_input");
    assert_eq!(refusal("join", json!({ "link": first, "phrase": "" })), "400 bad_input");
    assert_eq!(refusal("join", json!({ "lnk": first })), "422 bad_input");
    let account = success("join", json!({ "link": first }))["account"].clone();
    assert_eq!(success("join", json!({ "link": first }))["account"], account);
    let other = wallet(&friend, &["backup"])["phrase"].clone();
    assert_eq!(refusal("join", json!({ "link": first, "phrase": other })), "409 conflict");
    assert_eq!(refusal("redeem", json!({ "link": spent })), "410 spent_gift");
    success("redeem", json!({ "link": second }));

    let gift = |id, amount: u64| json!({ "gift": { "id": id, "amount": amount } });
    assert_eq!(refusal("invite", gift("much", u64::MAX / 2)), "402 too_little_credit");
    let links = [(); 2].map(|()| text(&success("invite", gift("sister", 100_000_000))["link"]));
    assert_eq!(refusal("invite", gift("sister", 200_000_000)), "409 conflict");
    wallet(&friend, &["redeem", &links[0]]);
    assert_eq!(refusal("redeem", json!({ "link": links[1] })), "410 spent_gift");
    assert!(success("invite", json!({}))["link"].is_string());
    assert_eq!(success("backup", json!({}))["phrase"], wallet(&phone, &["backup"])["phrase"]);
}

#[test]
fn a_join_form_that_is_sent_after_the_client_has_joined_is_not_ignored() {
    let net = Devnet::without_validators(1);
    let friend = friend(&net);
    let [first, second] =
        ["1GB", "2GB"].map(|amount| text(&wallet(&friend, &["gift", amount, "--invite"])["link"]));
    let phone = home(&net, "phone");
    let user = User::start(&net, &phone, &["--invite", &first]);
    let node = Node { data: Path::new(&phone[1]).join("data"), ..user.node.clone() };

    let phrase = text(&wallet(&friend, &["backup"])["phrase"]).replace(' ', "+");
    let refused = post_link(&node, "/", &format!("{second}&phrase={phrase}"));
    assert!(refused.starts_with("HTTP/1.0 200") && refused.contains("<textarea"), "{refused}");
    for _click in 0..2 {
        let accepted = post_link(&node, "/", &second);
        assert!(accepted.starts_with("HTTP/1.0 303"), "{accepted}");
    }
    assert!(failure(&["wallet", "redeem", &second, &friend[0], &friend[1]]).contains("spent gift"));

    let spent = text(&wallet(&friend, &["gift", "1GB", "--invite"])["link"]);
    wallet(&friend, &["redeem", &spent]);
    for _click in 0..2 {
        let refused = post_link(&node, "/", &spent);
        assert!(refused.contains("already taken"), "{refused}");
    }

    // The second click on a restore, which usually comes with an old invitation.
    let phrase = text(&wallet(&phone, &["backup"])["phrase"]).replace(' ', "+");
    let restored = post_link(&node, "/", &format!("{spent}&phrase={phrase}"));
    assert!(restored.starts_with("HTTP/1.0 303"), "{restored}");
}

#[test]
fn the_page_blames_no_relay_after_a_join_until_one_has_failed() {
    const BLAME: &str = "No relay is answering";
    let net = Devnet::without_validators(1);
    let link = text(&wallet(&friend(&net), &["gift", "1GB", "--invite"])["link"]);
    let phone = home(&net, "phone");
    let mut user = User::launch(&net, &phone, &[]);
    let page = text(&user.next_line()["page"]);
    let host = page.split('/').nth(2).unwrap();
    let data = Path::new(&phone[1]).join("data");
    let node = Node { data, api: format!("http://{host}"), ..user.node.clone() };
    let look = || request(&node, "GET", "/", "");

    assert!(post_link(&node, "/", &link).starts_with("HTTP/1.0 303"));
    let first = look();
    assert!(first.contains("Credit left"), "{first}");
    assert!(!first.contains(BLAME), "it blames the relay that it has just joined by");
    user.await_connection();
    net.stop(&net.all("relay")[0], Signal::KILL);
    wait("the page to say that the relay is gone", || look().contains(BLAME).then_some(()));
}

#[test]
fn in_a_halt_the_page_blames_the_ledger_and_not_the_relay() {
    let net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let owner = friend(&net);
    let link = text(&wallet(&owner, &["invite"])["link"]);
    let phone = home(&net, "phone");
    let mut user = User::launch(&net, &phone, &[]);
    let page = text(&user.next_line()["page"]);
    let api = format!("http://{}", page.split('/').nth(2).unwrap());
    let node = Node { data: Path::new(&phone[1]).join("data"), api, ..user.node.clone() };
    net.all("validator")[..2].iter().for_each(|validator| net.stop(validator, Signal::KILL));

    assert!(post_link(&node, "/", &link).starts_with("HTTP/1.0 303"));
    wait("the page to name the validators", || {
        let page = request(&node, "GET", "/", "");
        (page.contains("no validator could be reached")
            && page.contains("may have halted")
            && !page.contains("No relay"))
        .then_some(())
    });
}

#[test]
fn an_invitation_is_on_disk_once_the_page_has_taken_it() {
    let net = Devnet::without_validators(1);
    let link = text(&wallet(&friend(&net), &["invite"])["link"]);
    let mut invitation: Invitation = link.parse().unwrap();
    let relay = SecretKey::generate().id();
    invitation.relays[0].contact.relay = relay;
    let client = net.client();
    let paste = || post_link(&client, "/redeem", &invitation.to_string());

    assert!(paste().contains("Done."));
    let saved = fs::read(client.data.join("relays")).unwrap();
    assert!(saved.windows(32).any(|bytes| bytes == relay.0), "a kill would forget its relay");

    // No file can be written while a folder is in the place of its draft.
    wait("the disk to fail", || fs::create_dir(client.data.join("relays.draft")).ok());
    assert!(paste().contains("That did not work"));
}

#[test]
fn the_page_neither_offers_a_spent_invitation_nor_says_that_it_added_credit() {
    let net = Devnet::without_validators(1);
    let client = net.client();
    assert!(request(&client, "POST", "/invite", "amount=0.5").contains("Your invitation"));
    let link = text(&wallet(&friend(&net), &["gifts", "list", "single"])["link"]);
    let is_offered = || request(&client, "GET", "/invite", "").contains(&link);
    assert!(is_offered());
    assert!(post_link(&client, "/redeem", &link).contains("Done."));
    assert!(!is_offered());
    assert!(post_link(&client, "/redeem", &link).contains("No credit was added"));
}

#[test]
fn the_pages_forms_state_no_balance_that_the_ledger_has_not_borne_out() {
    let mut net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let owner = friend(&net);
    let contacts = text(&wallet(&owner, &["invite"])["link"]);
    net.all("validator")[..2].iter().for_each(|validator| net.stop(validator, Signal::KILL));
    net.stop(&net.client(), Signal::KILL);
    net.restart(&net.client());
    net.client().read("/v1/channels");

    let added = post_link(&net.client(), "/redeem", &contacts);
    assert!(added.contains("Done. Your credit is not known"), "{added}");
    let invite = post_link(&net.client(), "/invite", "");
    assert!(invite.contains("Giving costs") && !invite.contains("give up to"), "{invite}");
    let home = request(&net.client(), "GET", "/", "");
    assert!(home.contains("Spent lately") && !home.contains(r#"data-name="spent""#), "{home}");
}

#[test]
fn a_gift_that_is_pasted_in_an_outage_is_in_the_history_once_it_arrives() {
    let mut net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let owner = friend(&net);
    let gift = text(&wallet(&owner, &["gift", "700MB"])["link"]);
    let validators = net.all("validator");
    validators.iter().for_each(|validator| net.stop(validator, Signal::KILL));
    assert!(!post_link(&net.client(), "/redeem", &gift).contains("Done."));
    validators.iter().for_each(|validator| net.restart(validator));

    let arrivals = wait("the gift to be listed", || {
        let history = program(&["wallet", "history"], &owner).output().unwrap().stdout;
        let mut entries: Vec<Value> = serde_json::from_slice(&history).ok()?;
        entries.retain(|entry| entry["event"] == "redeemed" && entry["amount"] == 700_000_000);
        Some(entries.len()).filter(|&count| count > 0)
    });
    assert_eq!(arrivals, 1);
}

#[test]
fn a_running_client_does_not_show_credit_that_a_command_has_given_away() {
    let net = Devnet::without_validators(1);
    let owner = friend(&net);
    let shown = || -> u64 {
        let status = net.client().read("/v1/status");
        status["balance"].as_object().unwrap().values().map(|part| part.as_u64().unwrap()).sum()
    };
    for _ in 0..3 {
        let before = shown();
        wallet(&owner, &["gift", "1GB"]);
        let after = shown();
        assert!((before - after).abs_diff(GB) < COSTS, "{before}, and then {after}");
    }
}

#[test]
fn a_relay_that_is_restored_from_its_key_has_the_secret_that_its_users_know() {
    let net = Devnet::without_validators(1);
    let relay = net.all("relay").remove(0);
    let path = Path::new(&relay.command[4]);
    let network = net.path("network.toml");
    let generation_after = |command: &[&str], path: &Path| {
        let config = ["--config".into(), path.to_str().unwrap().into()];
        let done = program(command, &config).stdin(Stdio::null()).output().unwrap();
        assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
        tollgate_relay::Config::load(path).unwrap().secret_generation
    };
    let restored = || {
        let init = ["relay", "init", "--mbps", "10", "--network", network.to_str().unwrap()];
        let init = [&init[..], &["--listen", "127.0.0.1:0"]].concat();
        let path = path.with_file_name("restored.toml");
        let generation = generation_after(&init, &path);
        fs::remove_file(path).unwrap();
        generation
    };
    assert_eq!(restored(), tollgate_relay::Config::load(path).unwrap().secret_generation);

    let rotated = generation_after(&["relay", "rotate"], path);
    assert_eq!(restored(), rotated, "a running relay's rotation was undone");
    assert!(fs::read_to_string(&relay.log).unwrap().contains("restarting with a new secret"));

    net.stop(&relay, Signal::KILL);
    let rotated = generation_after(&["relay", "rotate"], path);
    assert_eq!(restored(), rotated, "a stopped relay's rotation was undone");
}

#[test]
fn a_probers_page_does_not_show_credit_that_a_command_has_paid() {
    let net = Devnet::start(&["--probers", "1", "--relays", "1"]);
    let prober = &net.all("prober")[0];
    let host = prober.api.strip_prefix("http://").unwrap();
    let credit = || -> Option<u64> {
        let mut stream = std::net::TcpStream::connect(host).ok()?;
        write!(stream, "GET / HTTP/1.0\r\nHost: {host}\r\n\r\n").ok()?;
        let page = std::io::read_to_string(stream).ok()?;
        page.split_once(r#"data-name="credit" value=""#)?.1.split('"').next()?.parse().ok()
    };
    let payee = AccountId([7; 32]).to_bech32m();
    for _ in 0..3 {
        let before = wait("the prober's credit", credit);
        let mut send = Command::new(env!("CARGO_BIN_EXE_tollgate"));
        send.args(["wallet", "send", &payee, "2000GB"]).current_dir(prober.data.parent().unwrap());
        let done = send.output().unwrap();
        assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
        // Its stake and its channels move far less than this.
        let after = wait("the prober's credit", credit);
        assert!(after + 1000 * GB < before, "{before}, and then {after}");
    }
}

#[test]
fn a_list_pays_each_line_once_while_its_client_is_killed_and_comes_back() {
    let mut net = Devnet::without_validators(1);
    let owner = friend(&net);
    let payee = SecretKey::generate();
    let key = net.path("payee.key");
    tollgate_platform::files::write_key(&key, &payee).unwrap();
    let list = net.path("list.csv");
    fs::write(&list, format!("{},1MB\r\n", payee.id::<AccountId>().to_bech32m()).repeat(30))
        .unwrap();
    let mut paying =
        Killed(program(&["wallet", "send-list", list.to_str().unwrap()], &owner).spawn().unwrap());
    let mut paid = BufReader::new(paying.0.stdout.take().unwrap()).lines();
    paid.nth(4).unwrap().unwrap();
    net.stop(&net.client(), Signal::KILL);
    paid.nth(4).unwrap().unwrap();
    net.restart(&net.client());
    net.client().read("/v1/status");
    assert!(paid.count() == 20 && paying.0.wait().unwrap().success());
    assert_eq!(wallet(&owner, &["balance", "--key", key.to_str().unwrap()])["total"], 30_000_000);
}

#[test]
fn a_balance_counts_what_was_just_spent_and_a_stopped_clients_says_how_old_it_is() {
    let net = Devnet::without_validators(1);
    let owner = friend(&net);
    let before = wallet(&owner, &["balance"])["total"].as_u64().unwrap();
    Origin::start().download(&net.client(), Proxy::Socks, 10_000_000);
    let running = wallet(&owner, &["balance"]);
    // The last receipt may be on its way.
    assert!(running["total"].as_u64().unwrap() < before - 8_000_000, "{running} after {before}");
    assert!(running["at_most"] == true && running["as_of_ms"].is_null(), "{running}");
    net.stop(&net.client(), Signal::KILL);
    let saved = wallet(&owner, &["balance"]);
    assert!(saved["at_most"] == true && saved["as_of_ms"].is_u64(), "{saved}");
}

#[test]
fn credit_that_is_prepaid_at_a_dead_relay_is_not_said_to_have_run_out() {
    let mut net = Devnet::without_validators(2);
    let friend = friend(&net);
    wait("both relays", || (net.client().get("/v1/status")?["known_relays"] == 2).then_some(()));
    // It pays for a pass and the smallest channel.
    let link = &text(&wallet(&friend, &["gift", "7MB", "--invite"])["link"]);
    let phone = home(&net, "phone");
    let user = User::start(&net, &phone, &["--invite", link]);
    let node = Node { data: Path::new(&phone[1]).join("data"), ..user.node.clone() };
    let used = node.read("/v1/channels")[0]["relay"].take();
    let relay = net.all("relay").into_iter().find(|it| used == it.id).unwrap();
    net.stop(&relay, Signal::KILL);
    let origin = Origin::start();
    let page = wait("the page to say where the credit is", || {
        origin.try_download(&node, Proxy::Socks, 1000).ok();
        Some(request(&node, "GET", "/", "")).filter(|page| page.contains("It comes back by about"))
    });
    assert!(!page.contains("has run out") && !page.contains("carries about"), "{page}");
    let status = node.read("/v1/status");
    assert!(status["failed_connections"].as_u64() > Some(0), "{status}");
    assert_eq!(status["failed_connections"], status["connections"]);
    net.restart(&relay);
    wait("a download", || origin.try_download(&node, Proxy::Socks, 1000).ok());
}

#[test]
fn stake_is_bonded_and_set_to_return() {
    let net = Devnet::without_validators(1);
    let owner = friend(&net);
    let staked = wallet(&owner, &["stake", "relay", "2GB", "--claim-mbps", "10"]);
    assert_eq!(
        (&staked["bonds"][0]["stake"], &staked["bonds"][0]["returns"]),
        (&(2 * GB).into(), &Value::Null)
    );
    assert!(wallet(&owner, &["unstake", "relay"])["bonds"][0]["returns"].is_u64());
    assert!(
        failure(&["wallet", "unstake", "prober", &owner[0], &owner[1]])
            .contains("does not have that role")
    );
}

#[test]
fn a_user_whose_list_of_relays_is_damaged_waits_for_the_invitations_relays_to_come_back() {
    come_back_while_relays_are_down(|list| fs::write(list, "garbled").unwrap());
}

#[test]
fn a_user_whose_data_is_lost_waits_for_the_invitations_relays_to_come_back() {
    come_back_while_relays_are_down(|list| fs::remove_dir_all(list.parent().unwrap()).unwrap());
}

fn come_back_while_relays_are_down(damage: fn(&Path)) {
    let mut net = Devnet::without_validators(2);
    let origin = Origin::start();
    let link = &text(&wallet(&friend(&net), &["gift", "2GB", "--invite"])["link"]);
    let phone = home(&net, "phone");
    let list = Path::new(&phone[1]).join("data/relays");
    let user = User::start(&net, &phone, &["--invite", link]);
    wait("the relays to be saved", || list.exists().then_some(()));
    drop(user);
    damage(&list);
    let relays = net.all("relay");
    for relay in &relays {
        net.stop(relay, Signal::KILL);
    }

    let mut user = User::launch(&net, &phone, &[]);
    wait("a first round of tries to fail", || {
        assert_eq!(user.process.try_wait().unwrap(), None);
        fs::read_to_string(&user.node.log).unwrap().contains("trying again").then_some(())
    });
    if !list.exists() {
        // It cannot tell that it has joined, so it offers to take a newer invitation meanwhile.
        assert_eq!(user.next_line()["waiting_for"], "invitation");
    }
    for relay in &relays {
        net.restart(relay);
    }
    user.await_connection();
    origin.download(&user.node, Proxy::Socks, 1_000_000);
}

#[test]
fn a_client_that_a_signal_stops_says_which() {
    let net = Devnet::without_validators(1);
    let mut user = User::launch(&net, &home(&net, "phone"), &[]);
    assert_eq!(user.next_line()["waiting_for"], "invitation");
    kill_process(Pid::from_child(&user.process), Signal::TERM).unwrap();
    assert!(user.process.wait().unwrap().success());
    let log = fs::read_to_string(&user.node.log).unwrap();
    assert!(log.contains("stopping: received SIGTERM"), "{log}");
}

#[test]
fn a_newcomer_who_is_stopped_while_the_ledger_is_halted_keeps_the_invitation() {
    assert!(interrupt_a_join(Signal::TERM).success());
}

#[test]
fn a_newcomer_who_is_killed_while_the_ledger_is_halted_keeps_the_invitation() {
    interrupt_a_join(Signal::KILL);
}

#[test]
fn a_newcomer_with_a_configuration_file_who_is_killed_while_joining_keeps_the_invitation() {
    let mut net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let link = &text(&wallet(&friend(&net), &["gift", "2GB", "--invite"])["link"]);
    let validators = net.all("validator");
    validators[..2].iter().for_each(|validator| net.stop(validator, Signal::KILL));
    fs::create_dir(net.path("service")).unwrap();
    let file = net.path("service/own.toml");
    fs::write(&file, "key = \"own.key\"\ndata = \"data\"\n").unwrap();
    let service = ["--config".into(), file.to_str().unwrap().into()];
    let user = User::launch(&net, &service, &["--invite", link]);
    wait("a key", || net.path("service/own.key").exists().then_some(()));
    drop(user);

    validators[..2].iter().for_each(|validator| net.restart(validator));
    let first_line = User::launch(&net, &service, &[]).next_line();
    assert!(first_line["socks"].is_string(), "{first_line}");
}

#[test]
fn a_newcomer_whose_remembered_invitation_leads_nowhere_is_asked_for_another() {
    let net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let link = &text(&wallet(&friend(&net), &["gift", "2GB", "--invite"])["link"]);
    net.all("validator")[..2].iter().for_each(|validator| net.stop(validator, Signal::KILL));
    let phone = home(&net, "phone");
    let user = User::launch(&net, &phone, &["--invite", link]);
    wait("a key", || Path::new(&phone[1]).join("wallet.key").exists().then_some(()));
    drop(user);
    net.all("relay").iter().for_each(|relay| net.stop(relay, Signal::KILL));
    assert_eq!(User::launch(&net, &phone, &[]).next_line()["waiting_for"], "invitation");
}

#[test]
fn a_newcomer_whose_remembered_gift_has_been_taken_is_asked_for_another() {
    let mut net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let friend = friend(&net);
    let link = &text(&wallet(&friend, &["gift", "2GB", "--invite"])["link"]);
    // She cannot learn of this until the halt is over. A taker who waited for that would race her first request.
    wallet(&friend, &["redeem", link]);
    let validators = net.all("validator");
    validators[..2].iter().for_each(|validator| net.stop(validator, Signal::KILL));
    let phone = home(&net, "phone");
    let mut user = User::launch(&net, &phone, &["--invite", link]);
    wait("a key", || Path::new(&phone[1]).join("wallet.key").exists().then_some(()));
    kill_process(Pid::from_child(&user.process), Signal::TERM).unwrap();
    assert!(user.process.wait().unwrap().success());
    validators[..2].iter().for_each(|validator| net.restart(validator));
    validators[0].read("/v1/supply");
    assert_eq!(User::launch(&net, &phone, &[]).next_line()["waiting_for"], "invitation");
}

#[test]
fn a_gift_that_a_stopped_newcomer_asked_for_in_a_halt_goes_to_exactly_one_taker() {
    let mut net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let friend = friend(&net);
    let link = &text(&wallet(&friend, &["gift", "2GB", "--invite"])["link"]);
    let validators = net.all("validator");
    validators[..2].iter().for_each(|validator| net.stop(validator, Signal::KILL));
    let phone = home(&net, "phone");
    let mut user = User::launch(&net, &phone, &["--invite", link]);
    wait("a key", || Path::new(&phone[1]).join("wallet.key").exists().then_some(()));
    kill_process(Pid::from_child(&user.process), Signal::TERM).unwrap();
    assert!(user.process.wait().unwrap().success());
    validators[..2].iter().for_each(|validator| net.restart(validator));
    validators[0].read("/v1/supply");

    let rival = program(&["wallet", "redeem", link], &friend).output().unwrap();
    let mut user = User::launch(&net, &phone, &[]);
    if rival.status.success() {
        assert_eq!(user.next_line()["waiting_for"], "invitation");
    } else {
        assert!(String::from_utf8_lossy(&rival.stderr).contains("spent gift"), "{rival:?}");
        user.await_connection();
        let total = wallet(&phone, &["balance"])["total"].as_u64().unwrap();
        assert!(total.abs_diff(2_000_000_000) < COSTS, "{total}");
    }
}

#[test]
fn a_client_that_joined_in_a_halt_and_whose_gift_was_then_taken_starts_and_takes_another() {
    let mut net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let friend = friend(&net);
    let link = &text(&wallet(&friend, &["gift", "2GB", "--invite"])["link"]);
    // She cannot learn of this until the halt is over. A taker who waited for that would race her first request.
    wallet(&friend, &["redeem", link]);
    let validators = net.all("validator");
    validators[..2].iter().for_each(|validator| net.stop(validator, Signal::KILL));
    let phone = home(&net, "phone");
    let appears = |file| wait(file, || Path::new(&phone[1]).join(file).exists().then_some(()));
    let mut user = User::launch(&net, &phone, &["--invite", link]);
    appears("wallet.key");
    kill_process(Pid::from_child(&user.process), Signal::TERM).unwrap();
    assert!(user.process.wait().unwrap().success());
    let user = User::launch(&net, &phone, &[]);
    appears("data/relays");
    drop(user);
    validators[..2].iter().for_each(|validator| net.restart(validator));
    validators[0].read("/v1/supply");

    let mut user = User::launch(&net, &phone, &[]);
    let has_said = |words| fs::read_to_string(&user.node.log).unwrap().contains(words);
    wait("it to find its gift gone", || has_said("spent gift").then_some(()));
    wallet(&phone, &["redeem", &text(&wallet(&friend, &["gift", "2GB"])["link"])]);
    user.await_connection();
}

#[test]
fn a_setting_that_is_made_during_a_join_is_kept() {
    let net = Devnet::without_validators(1);
    let link = &text(&wallet(&friend(&net), &["gift", "2GB", "--invite"])["link"]);
    let phone = home(&net, "phone");
    let mut user = User::launch(&net, &phone, &[]);
    let page = text(&user.next_line()["page"]);
    let folder = Path::new(&phone[1]);
    fs::write(folder.join("client.toml"), "hops = \"two\"\n").unwrap();
    let api = page.split_once("/?").unwrap().0.into();
    post_link(&Node { api, data: folder.join("data"), ..net.client() }, "/", link);
    user.await_connection();
    let kept = fs::read_to_string(folder.join("client.toml")).unwrap();
    assert!(kept.contains(link) && kept.contains("hops = \"two\""), "{kept}");
}

#[test]
fn the_history_lists_payments_although_the_wallets_record_is_damaged() {
    let net = Devnet::without_validators(1);
    let owner = friend(&net);
    wallet(&owner, &["gift", "700MB"]);
    net.stop(&net.client(), Signal::KILL);
    fs::write(net.client().data.join("wallet"), "junk").unwrap();
    assert_eq!(wallet(&owner, &["history"])[0]["event"], "gave");
}

#[test]
fn a_client_with_too_little_credit_to_connect_says_where_its_page_is() {
    let net = Devnet::without_validators(1);
    let link = &text(&wallet(&friend(&net), &["gift", "3MB", "--invite"])["link"]);
    let printed = net.path("printed");
    let mut client = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    client.args(["client", "--no-browser", "--invite", link]).args(home(&net, "phone"));
    client.args(ANY_PORTS).stdout(File::create(&printed).unwrap()).stderr(Stdio::null());
    let _client = Killed(client.spawn().unwrap());
    wait("the page's link", || fs::read_to_string(&printed).unwrap().find("/?key="));
}

/// A folder whose key is a link to the devnet's client's, which is moved to `vault/real.key`.
fn home_with_a_linked_key(net: &mut Devnet) -> (Home, PathBuf) {
    let folder = Path::new(&friend(net)[1]).with_file_name("");
    net.stop(&net.client(), Signal::TERM);
    let target = net.path("vault/real.key");
    fs::create_dir(net.path("vault")).unwrap();
    fs::rename(folder.join("wallet.key"), &target).unwrap();
    std::os::unix::fs::symlink(&target, folder.join("wallet.key")).unwrap();
    net.restart(&net.client());
    (friend(net), target)
}

#[test]
fn what_root_writes_beside_a_services_key_belongs_to_the_service() {
    assert_files_go_to_the_keys_owner_in_a_folder_of(0);
}

#[test]
fn what_root_writes_beside_a_services_key_does_not_go_to_a_third_user_who_owns_the_folder() {
    assert_files_go_to_the_keys_owner_in_a_folder_of(1000);
}

fn assert_files_go_to_the_keys_owner_in_a_folder_of(user: u32) {
    use std::os::unix::fs::{MetadataExt, chown};

    const SERVICE: u32 = 65534;
    let mut net = Devnet::without_validators(1);
    let (friend, target) = home_with_a_linked_key(&mut net);
    let link = &text(&wallet(&friend, &["gift", "1GB", "--invite"])["link"]);
    net.stop(&net.client(), Signal::KILL);
    // With these links gone, the key's files are beside the key itself.
    fs::remove_file(target.with_extension("key.home")).unwrap();
    fs::remove_file(net.client().data.with_file_name("wallet.key")).unwrap();
    chown(&target, Some(SERVICE), Some(SERVICE)).expect("this test needs root");
    chown(target.with_file_name(""), Some(user), Some(user)).unwrap();
    wallet(&home(&net, "other"), &["redeem", link, "--key", target.to_str().unwrap()]);
    for extension in ["history", "key.lock", "dialled"] {
        let owner = fs::metadata(target.with_extension(extension)).unwrap().uid();
        assert_eq!(owner, SERVICE, "{extension}");
    }
}

#[test]
fn a_gifts_link_is_where_the_history_says_by_either_name_of_a_linked_key() {
    let mut net = Devnet::without_validators(1);
    let (friend, target) = home_with_a_linked_key(&mut net);
    let by_target = ["--key", target.to_str().unwrap()];
    for (giver, reader) in [(&by_target[..], &[][..]), (&[], &by_target)] {
        let link = text(&wallet(&friend, &[&["gift", "1GB"], giver].concat())["link"]);
        let history = tollgate(&[&["wallet", "history", &friend[0], &friend[1]], reader].concat());
        let history = String::from_utf8(history.stdout).unwrap();
        let named = history.lines().find_map(|line| line.strip_prefix("Every gift's link is in "));
        let file = named.unwrap().strip_suffix('.').unwrap();
        assert!(fs::read_to_string(file).is_ok_and(|links| links.contains(&link)), "{file}");
    }
}

#[test]
fn a_closed_terminal_stops_a_client_cleanly_unless_it_runs_under_nohup() {
    let net = Devnet::without_validators(1);
    let link = &text(&wallet(&friend(&net), &["gift", "2GB", "--invite"])["link"]);
    let phone = home(&net, "phone");
    let start = |wrapper: &[&str]| {
        let client = program(&[&["client", "--invite", link][..], &ANY_PORTS].concat(), &phone);
        let mut wrapped = Command::new(wrapper[0]);
        wrapped.args(&wrapper[1..]).arg(client.get_program()).args(client.get_args());
        let mut process = wrapped.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        let mut user = User { process, lines, node: net.client() };
        user.await_connection();
        kill_process(Pid::from_child(&user.process), Signal::HUP).unwrap();
        user
    };
    // These tests may themselves be running under `nohup`.
    assert!(start(&["env", "--default-signal=HUP"]).process.wait().unwrap().success());
    Origin::start().download(&start(&["nohup"]).node, Proxy::Socks, 1_000_000);
}

/// Returns how the client ended, once it has been seen to join at its next start with no link.
fn interrupt_a_join(signal: Signal) -> ExitStatus {
    let mut net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let link = &text(&wallet(&friend(&net), &["gift", "2GB", "--invite"])["link"]);
    let validators = net.all("validator");
    validators[..2].iter().for_each(|validator| net.stop(validator, Signal::KILL));
    let phone = home(&net, "phone");
    let mut user = User::launch(&net, &phone, &["--invite", link]);
    wait("a key", || Path::new(&phone[1]).join("wallet.key").exists().then_some(()));
    kill_process(Pid::from_child(&user.process), signal).unwrap();
    let ending = user.process.wait().unwrap();

    validators[..2].iter().for_each(|validator| net.restart(validator));
    let first_line = User::launch(&net, &phone, &[]).next_line();
    assert!(first_line["socks"].is_string(), "{first_line}");
    ending
}

#[test]
fn a_gift_of_a_whole_account_is_redeemed_less_the_fee() {
    let net = Devnet::without_validators(1);
    let friend = friend(&net);
    let key = SecretKey::generate();
    let path = net.path("giver.key");
    tollgate_platform::files::write_key(&path, &key).unwrap();
    wallet(&friend, &["send", &key.id::<AccountId>().to_bech32m(), "5MB"]);
    let link = text(&wallet(&friend, &["gift", "5MB", "--key", path.to_str().unwrap()])["link"]);
    assert_eq!(wallet(&friend, &["redeem", &link])["amount"], 5_000_000 - (1 << 20));
}

/// The flags that name one person's files.
pub type Home = [String; 2];

/// A running client, which is killed when this is dropped.
pub struct User {
    pub node: Node,
    process: Child,
    lines: Lines<BufReader<ChildStdout>>,
}

impl User {
    pub fn start(net: &Devnet, home: &Home, flags: &[&str]) -> Self {
        let mut user = Self::launch(net, home, flags);
        user.await_connection();
        user
    }

    pub fn launch(net: &Devnet, home: &Home, flags: &[&str]) -> Self {
        let log = Path::new(&home[1]).with_extension("log");
        let mut client = program(&[&["client"], flags, &ANY_PORTS].concat(), home);
        client.env("TOLLGATE_LOG", "tollgate=trace").stderr(File::create(&log).unwrap());
        let mut process = client.spawn().unwrap();
        let lines = BufReader::new(process.stdout.take().unwrap()).lines();
        Self { process, lines, node: Node { log, ..net.client() } }
    }

    pub fn await_connection(&mut self) {
        let mut addresses = self.next_line();
        if addresses["waiting_for"] == "connection" {
            addresses = self.next_line();
        }
        self.node.api = format!("http://{}", text(&addresses["api"]));
        self.node.socks = Some(text(&addresses["socks"]));
        self.node.http = Some(text(&addresses["http"]));
    }

    pub fn next_line(&mut self) -> Value {
        let line = self.lines.next();
        let line = line.unwrap_or_else(|| panic!("{:?}", fs::read_to_string(&self.node.log)));
        serde_json::from_str(&line.unwrap()).unwrap()
    }
}

impl Drop for User {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).unwrap();
    }
}

/// A process that ends with its test.
struct Killed(Child);

impl Drop for Killed {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

/// The devnet's own client, once it has saved some relays.
pub fn friend(net: &Devnet) -> Home {
    let command = net.client().command;
    let home = command[command.iter().position(|word| word == "--config").unwrap()..]
        .first_chunk::<2>()
        .unwrap();
    wait("relays to be known", || {
        program(&["wallet", "invite"], home).output().ok().filter(|output| output.status.success())
    });
    home.clone()
}

pub fn home(net: &Devnet, name: &str) -> Home {
    ["--dir".into(), net.path(name).to_str().unwrap().into()]
}

fn program(arguments: &[&str], home: &Home) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    command.args(arguments).args(home).arg("--json").stdout(Stdio::piped());
    command
}

pub fn wallet(home: &Home, arguments: &[&str]) -> Value {
    let done = program(&[&["wallet"], arguments].concat(), home).output().unwrap();
    assert!(done.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&done.stderr));
    serde_json::from_slice(&done.stdout).unwrap()
}

pub fn failure(arguments: &[&str]) -> String {
    let done = tollgate(arguments);
    assert_eq!(done.status.code(), Some(1), "{arguments:?}");
    String::from_utf8(done.stderr).unwrap()
}

pub fn text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

#[test]
fn a_client_that_cannot_connect_gives_an_app_its_page() {
    let net = Devnet::without_validators(2);
    let link = &text(&wallet(&friend(&net), &["gift", "2GB", "--invite"])["link"]);
    let phone = home(&net, "phone");
    drop(User::start(&net, &phone, &["--invite", link]));
    net.all("relay").iter().for_each(|relay| net.stop(relay, Signal::KILL));
    let line = User::launch(&net, &phone, &[]).next_line();
    assert_eq!(line["waiting_for"], "connection");
    assert!(text(&line["page"]).contains("?key="));
}

#[test]
fn a_relays_invitation_whose_link_was_never_printed_is_paid_for_once() {
    let net = Devnet::without_validators(1);
    let relay = net.all("relay").remove(0);
    let config = tollgate_relay::Config::load(Path::new(&relay.command[4])).unwrap();
    let account: AccountId = tollgate_platform::files::read_key(&config.key).unwrap().id();
    wallet(&friend(&net), &["send", &account.to_bech32m(), "10GB"]);
    let invite = || {
        let flags = ["--config".into(), relay.command[4].clone()];
        let done = program(&["relay", "invite", "2GB"], &flags).output().unwrap();
        assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
        String::from_utf8_lossy(&done.stdout).parse::<Invitation>().unwrap().gift.unwrap()
    };
    let first = invite();
    // The history's last line says that the link was printed, so a kill before that leaves all but it.
    let path = config.key.with_extension("history");
    let history = fs::read_to_string(&path).unwrap();
    fs::write(&path, history.rsplit_once('\n').unwrap().0).unwrap();
    assert_eq!(invite(), first);
    assert_ne!(invite(), first);
}
