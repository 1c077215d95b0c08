//! What each node's page shows in a real browser is what the ledger says.

use std::collections::BTreeMap;

use rustix::process::Signal;
use serde_json::Value;

use crate::browser::Browser;
use crate::devnet::{Devnet, Node, list, total, wait};
use crate::origin::{Origin, Proxy};
use crate::promises;

/// A page's figures by name, in the order in which it shows them.
struct Figures(BTreeMap<String, Vec<u64>>);

impl Figures {
    fn of(browser: &Browser, node: &Node, path: &str) -> Self {
        browser.open(&format!("{}{path}", node.api));
        let page = browser.run("return document.documentElement.outerHTML");
        let page = page.as_str().unwrap();
        browser.assert_fits(&format!("{}{}", node.role, path.replace('/', "-")));
        assert!(path != "/" || page.contains("<svg"), "{} shows no chart: {page}", node.name);
        assert!(!page.contains("=\"http"), "{} loads or links to something elsewhere", node.name);
        let mut figures = BTreeMap::<_, Vec<_>>::new();
        for figure in page.split("<data data-name=\"").skip(1) {
            let parts: Vec<_> = figure.splitn(4, '"').collect();
            figures.entry(parts[0].to_owned()).or_default().push(parts[2].parse().unwrap());
        }
        Self(figures)
    }

    fn all(&self, name: &str) -> &[u64] {
        self.0.get(name).unwrap_or_else(|| panic!("no {name} among {:?}", self.0.keys()))
    }

    fn newest_epoch(&self) -> u64 {
        self.0.keys().filter_map(|name| name.strip_prefix("amount:")?.parse().ok()).max().unwrap()
    }

    fn one(&self, name: &str) -> u64 {
        self.all(name)[0]
    }
}

fn column(rows: &[Value], field: &str) -> Vec<u64> {
    rows.iter().map(|row| total([row], field)).collect()
}

#[test]
fn every_page_agrees_with_the_ledger() {
    const COLUMNS: [&str; 5] =
        ["signed_bytes", "probe_bytes", "paid_bytes", "held_bytes", "amount"];
    let net = Devnet::start(&["--relays", "2"]);
    let browser = Browser::start();
    let client = net.client();
    let validator = net.all("validator").remove(0);
    Origin::start().download(&client, Proxy::Socks, 5_000_000);
    let last = net.settle(3);
    let rows = promises::hold_through(&net, last);
    let payouts = |epoch| list(validator.read(&format!("/v1/epochs/{epoch}/payouts")));

    let epoch = Figures::of(&browser, &validator, &format!("/epochs/{last}"));
    for name in COLUMNS {
        assert_eq!(epoch.all(name), column(&payouts(last), name), "{name}");
    }
    for mistyped in ["abc", "1?offset=x", "1/relays/abc"] {
        browser.open(&format!("{}/epochs/{mistyped}", validator.api));
        assert!(browser.text("body").contains("Check the address"), "{mistyped}");
    }
    let home = Figures::of(&browser, &validator, "/");
    let supply = validator.read("/v1/supply");
    let places = supply["where"].as_object().unwrap().keys();
    assert_eq!(supply["issued"], places.map(|place| home.one(place)).sum::<u64>());

    for relay in net.all("relay") {
        let own = |row: &&Value| row["relay"] == relay.id;
        let is_withheld = |epoch| {
            let probes = list(validator.read(&format!("/v1/epochs/{epoch}/probes")));
            probes.iter().find(own).unwrap()["capacity_bps"].is_null()
        };
        let page = wait("the relay to show its payout and a score", || {
            Some(Figures::of(&browser, &relay, "/"))
                .filter(|page| page.0.contains_key(&format!("amount:{last}")))
                .filter(|page| {
                    page.0.contains_key("score_bps") || !is_withheld(page.newest_epoch())
                })
        });
        // The page may have later epochs than `last` by now, and held pay can come in one of those.
        let later: Vec<_> = (last + 1..=page.newest_epoch()).flat_map(payouts).collect();
        assert_eq!(page.one("earned"), total(rows.iter().chain(&later).filter(own), "amount"));
        for name in COLUMNS {
            let due = total(payouts(last).iter().filter(own), name);
            assert_eq!(page.one(&format!("{name}:{last}")), due, "{name}");
        }
        // It shows its newest epoch, which may be later than `last` by now.
        let is_shown = |epoch| {
            let probes = list(validator.read(&format!("/v1/epochs/{epoch}/probes")));
            let probe = probes.iter().find(own).unwrap();
            column(&list(probe["reports"].clone()), "bps") == page.all("vote_bps")
                && probe["capacity_bps"] == page.one("score_bps")
        };
        assert!((last..=validator.settled().unwrap()).any(is_shown), "{:?}", page.0);
    }

    let page = Figures::of(&browser, &client, "/");
    for channel in net.channels() {
        let id = channel["id"].as_str().unwrap();
        let state = validator.read(&format!("/v1/channels/{id}"));
        assert_eq!(state["saved_bytes"], page.one(&format!("signed-{id}")));
        assert_eq!(state["deposit_bytes"], page.one(&format!("deposit-{id}")));
    }
    assert_eq!(page.one("spent"), total(&rows, "paid_bytes"));

    let (network, _) = tollgate_config::load_network(&net.path("network.toml")).unwrap();
    assert_eq!(
        Figures::of(&browser, &net.all("prober")[0], "/").one("stake"),
        network.params().prober_stake.0
    );
}

#[test]
fn the_open_page_of_a_frozen_node_says_that_it_is_offline() {
    let net = Devnet::without_validators(1);
    let client = net.client();
    let browser = Browser::start();
    browser.open(&client.api);
    browser.text("#status .good");
    net.signal(&client, Signal::STOP);
    assert_eq!(browser.text("#status .bad"), "The program is not running");
    net.signal(&client, Signal::CONT);
    browser.text("#status .good");
}

/// Serves one answer to every request, and returns the first line of each.
fn squat(node: &Node, answer: String) -> std::sync::mpsc::Receiver<String> {
    use std::io::{BufRead, BufReader, Write};
    let address = node.api.trim_start_matches("http://");
    let listener = wait("the port", || std::net::TcpListener::bind(address).ok());
    let (heard, requests) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let (heard, answer) = (heard.clone(), answer.clone());
            std::thread::spawn(move || {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                head.into_iter().take(1).for_each(|line| _ = heard.send(line));
                stream.write_all(answer.as_bytes()).ok();
            });
        }
    });
    requests
}

/// An answer with a false page, and all that another user could have learnt from the real one.
fn false_page(node: &Node) -> String {
    let page = node.text("/").unwrap().replace("<main>", "<main><p id=false>Pay here</p>");
    let tab = page.split(r#"name="tab" content=""#).nth(1).unwrap_or_default();
    let proof = tab.split([' ', '"']).nth(1).unwrap_or_default();
    format!("HTTP/1.0 200 OK\r\nContent-Type: text/html\r\nTollgate-Proof: {proof}\r\n\r\n{page}")
}

#[test]
fn an_open_tab_shows_nothing_from_whoever_takes_its_port() {
    let net = Devnet::without_validators(1);
    let browser = Browser::start();
    for node in [net.client(), net.all("relay").remove(0)] {
        let answer = false_page(&node);
        browser.open(&node.api);
        net.stop(&node, Signal::KILL);
        let requests = squat(&node, answer);
        // The second is made only once the first answer has been dealt with.
        requests.iter().filter(|line| line.starts_with("GET / ")).nth(1).unwrap();
        assert_eq!(
            browser.run("return !!document.getElementById('false')"),
            false,
            "{}",
            node.role
        );
        assert!(browser.text("#status .bad").contains("another program"));
    }
}

#[test]
fn an_open_form_sends_nothing_to_whoever_takes_its_port_and_its_links_lead_nowhere() {
    let net = Devnet::without_validators(1);
    let client = net.client();
    let key = std::fs::read_to_string(client.data.join("page.key")).unwrap();
    let answer = false_page(&client);
    let browser = Browser::start();
    browser.open(&format!("{}/redeem?key={}", client.api, key.trim()));
    browser.fill("[name=link]", "a gift");
    // A hidden tab does not poll, so the click is the first to meet the stranger.
    browser.run("Object.defineProperty(document, 'hidden', { value: true }); window.isOld = true");
    net.stop(&client, Signal::KILL);
    let requests = squat(&client, answer);
    for selector in ["form button", "h1 a"] {
        browser.run("document.getElementById('status')?.replaceChildren()");
        browser.run(&format!("document.querySelector('{selector}').click()"));
        assert_eq!(requests.recv().unwrap(), "GET /page.css HTTP/1.1", "{selector}");
        assert!(browser.text("#status .bad").contains("another program"));
        assert_eq!(browser.run("return window.isOld"), true, "{selector}");
    }
    assert!(requests.try_iter().all(|line| line.starts_with("GET /page.css")));
}
