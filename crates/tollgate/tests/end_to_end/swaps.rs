//! `docs/guides/trading.md`, followed by an exchange's operator, a user with no credit and a volunteer.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::{Value, json};
use tollgate_platform::testing::spare_address;
use tollgate_protocol::{AccountId, ChainAddress};
use tollgate_testkit::evm::Evm;
use tollgate_wallet::Invitation;

use crate::browser::Browser;
use crate::devnet::{Devnet, Node, list, tollgate, wait};
use crate::origin::{Origin, Proxy};
use crate::user::{Home, User, friend, home, text, wallet};

const GB: u64 = 1_000_000_000;
const SAVINGS: ChainAddress = ChainAddress([0x22; 20]);

fn chain() -> Evm {
    let evm = Evm::start();
    evm.rpc("evm_setIntervalMining", json!([1]));
    evm
}

/// It sells at 0.03 a GB, and buys at 0.02.
fn open_exchange(net: &mut Devnet, evm: &Evm, founder: &Home) -> Node {
    fs::create_dir(net.path("exchange")).unwrap();
    let [config, network] =
        ["exchange/exchange.toml", "network.toml"].map(|name| net.path(name).display().to_string());
    let init = format!(
        "--json exchange init --config {config} --network {network} --rpc {} --token {} --sells-at 0.03 --buys-at",
        evm.url(),
        evm.token
    );
    let init = |buys_at| tollgate(&Vec::from_iter(init.split(' ').chain([buys_at])));
    assert!(String::from_utf8_lossy(&init("0.04").stderr).contains("anyone could empty"));
    let made: Value = serde_json::from_slice(&init("0.02").stdout).unwrap();
    let api = spare_address().to_string();
    let command =
        [env!("CARGO_BIN_EXE_tollgate"), "exchange", "run", "--config", &config, "--api", &api];
    let node = Node {
        name: "exchange".into(),
        command: command.map(String::from).into(),
        data: net.path("exchange/data"),
        log: net.path("exchange/log"),
        api: format!("http://{api}"),
        ..Node::default()
    };
    net.add(node.clone());
    wait("it to ask for gas", || {
        node.get("/v1/status").filter(|status| status["problem"].to_string().contains("for gas"))
    });
    let address = text(&made["address"]).parse().unwrap();
    evm.give_gas(address);
    evm.mint(address, Evm::FUNDS);
    wallet(founder, &["send", &text(&made["account"]), "20GB"]);
    wait("its offer", || (wallet(founder, &["offers"])[0]["sells_at"] == "0.03").then_some(()));
    node
}

/// Runs a command in a relay's folder, and returns all that it prints.
fn run_beside(net: &Devnet, relay: &Node, line: &str) -> String {
    let mut command = Command::new("timeout");
    command.args(["170", env!("CARGO_BIN_EXE_tollgate")]);
    let done = command
        .args(line.split(' '))
        .current_dir(net.path(&relay.name))
        .env("HOME", net.path(""))
        .output();
    done.map(|done| String::from_utf8([done.stdout, done.stderr].concat()).unwrap()).unwrap()
}

/// Calls the JSON behind a page's link, and returns the status and the answer.
fn call(link: &str, action: &str, body: Option<Value>) -> (u16, Value) {
    let mut curl = Command::new("curl");
    curl.args([
        "-s",
        "--noproxy",
        "*",
        "-w",
        "%{http_code}",
        &link.replace("/?", &format!("/v1/{action}?")),
    ]);
    curl.args(body.into_iter().flat_map(|body| ["--json".into(), body.to_string()]));
    let mut answer = String::from_utf8(curl.output().unwrap().stdout).unwrap();
    (answer.split_off(answer.len() - 3).parse().unwrap(), serde_json::from_str(&answer).unwrap())
}

/// She is given no address but relays', and none of the chain's or the exchange's.
#[test]
fn on_anvil_a_user_with_no_credit_buys_some_through_the_page_and_gets_online() {
    let evm = chain();
    let mut net = Devnet::start(&["--probers", "0", "--relays", "3"]);
    let founder = friend(&net);
    let exchange = open_exchange(&mut net, &evm, &founder);
    let invitation = text(&wallet(&founder, &["invite"])["link"]);
    let [(mut user, page), (mut other, others_page)] = ["phone", "laptop"].map(|name| {
        let mut user = User::launch(&net, &home(&net, name), &[]);
        let page = text(&user.next_line()["page"]);
        assert_eq!(call(&page, "join", Some(json!({ "link": invitation }))).0, 200);
        (user, page)
    });

    let browser = Browser::start();
    browser.open(&page);
    browser.follow("a[href^='/buy']");
    for (amount, address, refusal) in
        [("5", "0x11".into(), "Copy your own"), ("50", SAVINGS.to_string(), "does not sell")]
    {
        browser.fill("[name=amount]", amount);
        browser.fill("[name=refund_to]", &address);
        browser.follow("form button");
        assert!(browser.text(".notice").contains(refusal));
    }
    browser.assert_fits("buy");
    browser.fill("[name=amount]", "5");
    browser.follow("form button");
    assert!(browser.text("h2").contains("0.15\u{a0}TEST"));
    browser.assert_fits("purchases");
    evm.pay(browser.text("[id^=vault]").parse().unwrap(), 150_000);
    wait("the exchange to see it", || {
        exchange.get("/v1/status").filter(|status| status["swaps"] != json!([]))
    });
    net.stop(&exchange, Signal::KILL);
    net.restart(&exchange);
    assert_eq!(browser.text("h2 .good"), "credit received");
    browser.click("summary");
    let damaged = Path::new(&home(&net, "phone")[1]).join("wallet.swaps/damaged.swap");
    fs::write(damaged, "damaged").unwrap();
    assert!(browser.text("#trouble").contains("damaged.swap"));
    assert_eq!(browser.run("return document.querySelector('details').open"), true);
    user.await_connection();
    Origin::start().download(&user.node, Proxy::Socks, 1_000_000);
    browser.open(&exchange.api);
    browser.assert_fits("exchange");

    let order = |amount: u64| {
        call(
            &others_page,
            "buy",
            Some(json!({ "id": "a", "amount": amount, "refund_to": SAVINGS })),
        )
    };
    assert_eq!(order(GB), order(GB));
    assert_eq!([order(GB).0, order(2 * GB).0], [200, 409]);
    let by_command = ["buy", "1GB", "--refund-to", &SAVINGS.to_string(), "--id", "a", "--no-wait"];
    assert_eq!(
        call(&others_page, "swaps", None).1,
        json!([wallet(&home(&net, "laptop"), &by_command)])
    );
    assert_eq!(call(&others_page.replace("key=", "key=0"), "swaps", None).0, 403);
    let gift = wallet(&founder, &["gift", "1GB"]);
    assert_eq!(call(&others_page, "redeem", Some(json!({ "link": gift["link"] }))).0, 200);
    other.await_connection();

    net.stop(&exchange, Signal::TERM);
    assert_eq!(call(&page, "offers", None), (200, json!([])));
    assert!(
        tollgate(&["verify", "--network", net.path("network.toml").to_str().unwrap()])
            .status
            .success()
    );
}

#[test]
fn on_anvil_a_volunteer_sells_by_command_and_through_the_page_and_has_earnings_passed_on() {
    let evm = chain();
    let mut net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let founder = friend(&net);
    open_exchange(&mut net, &evm, &founder);
    let relay = net.all("relay").remove(0);
    let run = |line: &str| run_beside(&net, &relay, line);
    wallet(&founder, &["send", &relay.id, "8GB"]);
    let sell = format!(
        "wallet sell 2GB --rpc {} --token {} --min-price 0.02 --to {SAVINGS}",
        evm.url(),
        evm.token
    );
    let refusal = run(&sell);
    evm.give_gas(refusal[refusal.find("0x").expect(&refusal)..][..42].parse().unwrap());
    let sold = run(&sell);
    assert_eq!(evm.tokens(SAVINGS), 40_000, "{sold}");

    let page = fs::read_to_string(relay.data.join("page.link")).unwrap();
    let page = page.trim();
    let browser = Browser::start();
    browser.open(page);
    browser.follow("a[href^='/earnings']");
    for (field, typed) in [
        ("amount", "1"),
        ("min_price", "0.02"),
        ("token", &evm.token.to_string()),
        ("to", &SAVINGS.to_string()),
    ] {
        browser.fill(&format!("#sell [name={field}]"), typed);
    }
    browser.follow("[value=sell]");
    let sale = json!({ "token": evm.token, "min_price": "0.02", "to": SAVINGS });
    assert_eq!(
        call(page, "sell", Some(json!({ "id": "a", "amount": 90 * GB, "sale": sale }))).0,
        402
    );
    assert_eq!(
        call(
            &page.replace("key=", "key=0"),
            "sell",
            Some(json!({ "id": "a", "amount": GB, "sale": sale }))
        )
        .0,
        403
    );
    wait("the second sale", || (evm.tokens(SAVINGS) == 60_000).then_some(()));
    browser.fill("#sell [name=amount]", "1.5");
    browser.send_and_reload("[value=sell]");
    browser.text(".notice.good");
    assert_eq!(list(call(page, "swaps", None).1).len(), 3);
    wait("the third sale", || (evm.tokens(SAVINGS) == 90_000).then_some(()));
    browser.fill("#sell [name=amount]", "1");
    browser.follow("[value=sell-always]");
    browser.assert_fits("earnings");
    wait("the rest to be sold", || (evm.tokens(SAVINGS) > 159_000).then_some(()));

    let charity = AccountId([9; 32]);
    assert!(run(&format!("wallet pass-on {}", charity.to_bech32m())).contains("sends them to"));
    assert_eq!(call(page, "pass-on", None).1["standing_order"]["to"]["account"], json!(charity));
    wallet(&founder, &["send", &relay.id, "2GB"]);
    wait("the earnings to be sent on", || {
        fs::read_to_string(&relay.log).ok().filter(|log| log.contains("of earnings on to"))
    });
}

#[test]
fn an_old_form_that_is_sent_again_does_not_undo_a_later_standing_order() {
    let net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let relay = net.all("relay").remove(0);
    let link = wait("the page", || fs::read_to_string(relay.data.join("page.link")).ok());
    let curl = |form: &[&str]| {
        let mut curl = Command::new("curl");
        curl.args(["-sL", "--noproxy", "*", &link.trim().replace("/?", "/earnings?")]).args(form);
        String::from_utf8(curl.output().unwrap().stdout).unwrap()
    };
    let new_form = || {
        let page = curl(&[]);
        let form = page.split_once(r#"id="pass-on""#).unwrap().1;
        let id = form.split_once(r#"name="id" value=""#).map_or("", |(_, rest)| rest);
        id.split('"').next().unwrap().to_owned()
    };
    // Returns whether it was saved, and the account that is paid from then on.
    let send = |id: &str, to: AccountId| {
        let form = format!("id={id}&action=send-always&amount=1&account={}", to.to_bech32m());
        let is_saved = curl(&["-d", &form]).contains("Saved.");
        (is_saved, call(link.trim(), "pass-on", None).1["standing_order"]["to"]["account"].clone())
    };
    let [wrong, right] = [8, 9].map(|byte| AccountId([byte; 32]));
    let form = new_form();
    assert_eq!(send(&form, wrong), (true, json!(wrong)));
    // The Back button brings the same form, in which she mends the account. Then she reloads each answer.
    assert_eq!(send(&form, right), (true, json!(right)));
    assert_eq!(send(&form, wrong), (false, json!(right)));
    assert_eq!(send(&form, right), (true, json!(right)));
    assert_eq!(send(&new_form(), wrong), (true, json!(wrong)));

    let with_bad_node = format!("{}&rpc=nonsense", new_form());
    assert_eq!(send(&with_bad_node, right), (false, json!(wrong)));
    assert_eq!(send(&new_form(), right), (true, json!(right)));
    assert_eq!(send(&with_bad_node, right), (false, json!(right)), "its node was never saved");
}

#[test]
fn on_anvil_an_old_form_that_failed_calls_off_no_later_sale_and_brings_back_no_node() {
    let evm = chain();
    let mut net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let founder = friend(&net);
    open_exchange(&mut net, &evm, &founder);
    let relay = net.all("relay").remove(0);
    wallet(&founder, &["send", &relay.id, "8GB"]);
    let link = wait("the page", || fs::read_to_string(relay.data.join("page.link")).ok());
    let send = |id: &str, to: ChainAddress, rpc: &str| {
        let terms = format!("amount=2&min_price=0.02&token={}&to={to}&rpc={rpc}", evm.token);
        let mut curl = Command::new("curl");
        curl.args(["-sL", "--noproxy", "*", &link.trim().replace("/?", "/earnings?")]);
        curl.args(["-d", &format!("id={id}&action=sell&{terms}")]);
        String::from_utf8(curl.output().unwrap().stdout).unwrap()
    };
    let mistyped = ChainAddress([0x33; 20]);
    let old_node = format!("{}/?replaced", evm.url().trim_end_matches('/'));
    let knows_old_node = || {
        let settings = fs::read(net.path(&relay.name).join("relay.swaps/settings")).unwrap();
        String::from_utf8_lossy(&settings).contains(&old_node)
    };
    let refusal = send("first", mistyped, &old_node);
    let gas = refusal.split_once("for gas, from ").expect(&refusal).1;
    assert!(refusal.contains("That did not work") && knows_old_node(), "{refusal}");
    evm.give_gas(gas[..42].parse().unwrap());
    let answer = send("second", SAVINGS, &evm.url());
    assert!(answer.contains("The sale has begun"), "{answer}");

    let answer = send("first", mistyped, &old_node);
    assert!(!knows_old_node(), "the replaced node is back");
    assert!(answer.contains("settings have changed"), "{answer}");
    wait("her tokens", || (evm.tokens(SAVINGS) == 40_000).then_some(()));
    let answer = send("second", SAVINGS, &evm.url());
    assert!(!answer.is_empty() && !answer.contains("That did not work"), "{answer}");
    assert_eq!(call(link.trim(), "swaps", None).1.as_array().unwrap().len(), 1);
}

#[test]
fn commands_and_a_relay_that_cannot_write_beside_its_key_share_one_standing_order() {
    let mut net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let founder = friend(&net);
    let mut relay = net.all("relay").remove(0);
    net.stop(&relay, Signal::KILL);
    net.forget(&relay);
    let keys = net.path("etc").display().to_string();
    let config = net.path(&relay.name).join("relay.toml");
    fs::create_dir(&keys).unwrap();
    fs::rename(config.with_extension("key"), format!("{keys}/relay.key")).unwrap();
    let moved =
        fs::read_to_string(&config).unwrap().replace("relay.key", &format!("{keys}/relay.key"));
    fs::write(&config, moved).unwrap();
    let link = relay.data.join("page.link");
    fs::remove_file(&link).ok();
    let charity = AccountId([9; 32]).to_bech32m();
    // The relay has yet to find that it cannot write there, so this is saved beside the key.
    run_beside(&net, &relay, &format!("wallet pass-on {charity}"));
    let read_only = r#"mount --bind -o ro "$0" "$0" && exec "$@""#;
    relay.command.splice(..0, ["unshare", "-m", "sh", "-c", read_only, &keys].map(String::from));
    net.add(relay.clone());
    let in_force = || {
        let page = wait("the page", || fs::read_to_string(&link).ok());
        wait("the relay", || relay.get("/v1/status"));
        let (status, answer) = call(page.trim(), "pass-on", None);
        assert_eq!(status, 200);
        answer["standing_order"].clone()
    };

    wallet(&founder, &["send", &relay.id, "2GB"]);
    wait("the transfer", || {
        fs::read_to_string(&relay.log).ok().filter(|log| log.contains("of earnings on to"))
    });
    assert!(run_beside(&net, &relay, "wallet history").contains(&format!("sent to {charity}")));
    assert_ne!(in_force(), Value::Null);
    assert!(run_beside(&net, &relay, "wallet pass-on --stop").contains("Earnings stay"));
    assert_eq!(in_force(), Value::Null);
    net.stop(&relay, Signal::KILL);
    fs::remove_file(&link).unwrap();
    net.restart(&relay);
    assert_eq!(in_force(), Value::Null);
}

/// Sends a form of a relay's page, and returns what comes back within so many seconds.
fn post(relay: &Node, path: &str, form: &str, seconds: &str) -> String {
    let link = wait("the page", || fs::read_to_string(relay.data.join("page.link")).ok());
    let url = link.trim().replace("/?", &format!("{path}?"));
    let curl = Command::new("curl")
        .args(["-sL", "--noproxy", "*", "-m", seconds, "-d", form, &url])
        .output();
    String::from_utf8(curl.unwrap().stdout).unwrap()
}

#[test]
fn on_anvil_an_address_that_is_mended_on_a_relays_page_is_paid_and_the_first_is_not() {
    const MISTYPED: ChainAddress = ChainAddress([0x33; 20]);
    let evm = chain();
    let mut net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let founder = friend(&net);
    let exchange = open_exchange(&mut net, &evm, &founder);
    let relay = net.all("relay").remove(0);
    wallet(&founder, &["send", &relay.id, "8GB"]);
    let key: Value = serde_json::from_str(
        run_beside(&net, &relay, "--json wallet chain-key").lines().next().unwrap(),
    )
    .unwrap();
    evm.give_gas(text(&key["address"]).parse().unwrap());
    let terms =
        format!("action=sell&amount=2&min_price=0.02&rpc={}&token={}", evm.url(), evm.token);
    let sell = |id, to| post(&relay, "/earnings", &format!("{terms}&id={id}&to={to}"), "170");
    net.signal(&exchange, Signal::STOP);
    assert!(sell(1, MISTYPED).contains("The sale has begun"));
    assert!(sell(2, SAVINGS).contains("is called off"));
    assert!(!sell(1, MISTYPED).contains("The sale has begun"));
    net.signal(&exchange, Signal::CONT);
    wait("the sale", || (evm.tokens(SAVINGS) == 40_000).then_some(()));
    assert_eq!(evm.tokens(MISTYPED), 0);
}

#[test]
fn on_anvil_a_user_sells_credit_that_her_running_client_has_in_notes() {
    let evm = chain();
    let mut net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let founder = friend(&net);
    open_exchange(&mut net, &evm, &founder);
    let link = text(&wallet(&founder, &["gift", "5GB", "--invite"])["link"]);
    let phone = home(&net, "phone");
    let user = User::start(&net, &phone, &["--invite", &link]);
    Origin::start().download(&user.node, Proxy::Socks, 1000);
    evm.give_gas(text(&wallet(&phone, &["chain-key"])["address"]).parse().unwrap());
    // Like a transfer, a sale does not empty purses.
    wallet(&phone, &["collect"]);
    wait("new notes", || {
        wallet(&phone, &["balance"])["where"]["account"]
            .as_u64()
            .filter(|left| *left < 48 * GB / 10)
    });
    let sell = format!(
        "wallet sell 4.8GB --rpc {} --token {} --min-price 0.02 --to {SAVINGS} {}",
        evm.url(),
        evm.token,
        phone.join(" ")
    );
    let sold = run_beside(&net, &Node::default(), &sell);
    assert_eq!(evm.tokens(SAVINGS), 96_000, "{sold}");
}

#[test]
fn a_relays_page_shows_a_gift_whose_link_nobody_saw_and_pays_for_no_other() {
    let net = Devnet::without_validators(1);
    let relay = net.all("relay").remove(0);
    wallet(&friend(&net), &["send", &relay.id, "8GB"]);
    let gifts = || run_beside(&net, &relay, "wallet history").matches("-500").count();
    let invite = |id| {
        let page = post(&relay, "/invite", &format!("amount=0.5&id={id}"), "170");
        assert!(page.contains("Your invitation"), "{page}");
        gifts()
    };
    let mut unseen = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    unseen
        .args(["wallet", "gift", "500MB"])
        .current_dir(net.path(&relay.name))
        .env("HOME", net.path(""));
    assert!(!unseen.stdout(fs::File::create("/dev/full").unwrap()).status().unwrap().success());
    assert_eq!([gifts(), invite("first"), invite("first"), invite("second")], [1, 1, 1, 2]);
}

#[test]
fn a_form_that_was_cut_short_does_not_show_the_gift_that_another_has_taken_over() {
    let net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let relay = net.all("relay").remove(0);
    wallet(&friend(&net), &["send", &relay.id, "8GB"]);
    let link = wait("the page", || fs::read_to_string(relay.data.join("page.link")).ok());
    let (host, query) = link.trim().trim_start_matches("http://").split_once("/?").unwrap();
    let mut browser = TcpStream::connect(host).unwrap();
    write!(
        browser,
        "POST /invite?{query} HTTP/1.1\r\nHost: {host}\r\nContent-Length: 15\r\n\
         Content-Type: application/x-www-form-urlencoded\r\n\r\namount=0.5&id=1"
    )
    .unwrap();
    // She leaves once the transfer is signed. If the ledger is quicker, each form simply has its own gift.
    let history = net.path(&relay.name).join("relay.history");
    let deadline = Instant::now() + Duration::from_secs(90);
    while !fs::read_to_string(&history).is_ok_and(|lines| lines.contains("500000000")) {
        assert!(Instant::now() < deadline, "nothing was signed");
        std::thread::sleep(Duration::from_millis(1));
    }
    drop(browser);
    let [second, first] = [2, 1].map(|id| {
        let page = post(&relay, "/invite", &format!("amount=0.5&id={id}"), "170");
        let link = page.split(r#"id="invitation">"#).nth(1).expect(&page).split('<').next();
        link.unwrap().parse::<Invitation>().unwrap().gift.unwrap().to_string()
    });
    assert_ne!(first, second);
}
