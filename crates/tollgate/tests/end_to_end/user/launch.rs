//! A founder hands out links in numbers, and a volunteer starts from one.

use std::collections::BTreeSet;

use tollgate_platform::testing::spare_address;
use tollgate_wallet::Invitation;

use super::*;

fn rows(home: &Home, arguments: &[&str]) -> Vec<Value> {
    let done = program(&[&["wallet"], arguments].concat(), home).output().unwrap();
    assert!(done.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&done.stderr));
    done.stdout.lines().map(|line| line.unwrap().parse().unwrap()).collect()
}

fn states(home: &Home, name: &str) -> Vec<String> {
    rows(home, &["gifts", "list", name]).iter().map(|row| text(&row["state"])).collect()
}

/// The status and the body of the answer. A `body` is posted as JSON.
fn call(url: &str, body: Option<Value>) -> (u16, String) {
    let mut curl = Command::new("curl");
    curl.args(["--silent", "--noproxy", "*", "--write-out", "%{http_code}", url]);
    if let Some(body) = body {
        curl.args(["--header", "Content-Type: application/json", "--data", &body.to_string()]);
    }
    let mut answer = String::from_utf8(curl.output().unwrap().stdout).unwrap();
    (answer.split_off(answer.len() - 3).parse().unwrap(), answer)
}

#[test]
fn a_treasury_with_no_client_invites_thousands_to_every_relay_and_takes_back_the_rest() {
    let net = Devnet::start(&["--probers", "0"]);
    let key = net.path("treasury.key").to_str().unwrap().to_owned();
    let account = String::from_utf8(tollgate(&["found", "--key", &key]).stdout).unwrap();
    wallet(&friend(&net), &["send", account.trim(), "90GB"]);
    let treasury = home(&net, "nowhere");
    let network = net.path("network.toml");
    let as_treasury = |arguments: &[&str]| {
        rows(
            &treasury,
            &[arguments, &["--key", &key, "--network", network.to_str().unwrap()]].concat(),
        )
    };
    let labels = net.path("labels.txt");
    fs::write(&labels, String::from_iter((0..2100).map(|it| format!("user {it}\r\n")))).unwrap();
    let give =
        ["gift", "40MB", "--invite", "--name", "launch", "--labels", labels.to_str().unwrap()];
    let made = as_treasury(&give);
    assert!(made.len() == 2100 && made == as_treasury(&give));
    let links =
        made.iter().step_by(20).map(|row| text(&row["link"]).parse::<Invitation>().unwrap());
    let relays = BTreeSet::from_iter(links.flat_map(|it| it.relays).map(|it| it.contact.relay));
    assert_eq!(relays.len(), net.all("relay").len());

    let user = User::start(&net, &home(&net, "phone"), &["--invite", &text(&made[2050]["link"])]);
    Origin::start().download(&user.node, Proxy::Socks, 100_000);
    let summary = as_treasury(&["gifts", "reclaim", "launch"]).remove(0);
    assert_eq!([&summary["taken"], &summary["returned"]], [1, 2099]);
    let mut taken = as_treasury(&["gifts", "list", "launch"]);
    taken.retain(|row| row["state"] == "taken");
    assert_eq!(taken[0]["label"], "user 2050");
    let fees = (2100 + 47) << 20;
    assert_eq!(as_treasury(&["balance"])[0]["total"], 90 * GB - 40_000_000 - fees);
}

#[test]
fn links_are_made_listed_and_taken_back_by_the_page_and_by_json() {
    let net = Devnet::without_validators(2);
    let founder = friend(&net);
    let client = net.client();
    let key = fs::read_to_string(client.data.join("page.key")).unwrap();
    let url = |path: &str| format!("{}{path}?key={}", client.api, key.trim());
    let browser = Browser::start();
    browser.open(&url("/"));
    browser.follow("a[href^='/gifts']");
    let labels = "=1+1\n</textarea><b id=run>";
    for (field, typed) in [("name", "نوروز"), ("amount", "900"), ("labels", labels), ("days", "۳۰")]
    {
        browser.fill(&format!("[name={field}]"), typed);
    }
    browser.follow("button.main");
    assert!(browser.text(".notice").contains("more than your account can give"));
    assert_eq!(browser.run("return document.getElementById('run')"), Value::Null);
    browser.fill("[name=amount]", "1");
    browser.follow("button.main");
    assert_eq!(browser.text("[data-name='waiting:نوروز']"), "2");
    browser.assert_fits("gifts");
    let table = text(&browser.run("return document.querySelector('td a').href"));
    assert!(call(&table, None).1.contains("\n1,\"'=1+1\",1000000000,waiting,tollgate:"));
    wallet(
        &founder,
        &["redeem", &text(&rows(&founder, &["gifts", "refresh", "نوروز"])[1]["link"])],
    );
    browser.click("summary");
    browser.follow("details button");
    assert_eq!(states(&founder, "نوروز"), ["returned", "taken"]);

    let order =
        |count: u32| Some(json!({ "name": "a", "kind": "gift", "amount": GB, "count": count }));
    for (path, body, status) in [
        ("/v1/gifts", order(1_000_001), 400),
        ("/v1/gifts", order(1_000), 402),
        ("/v1/gifts/a", None, 404),
        ("/v1/gifts", order(3), 200),
        ("/v1/gifts", order(3), 200),
        ("/v1/gifts", order(4), 409),
        ("/v1/gifts/a/reclaim", Some(json!({})), 200),
        ("/v1/gifts", order(3), 409),
    ] {
        let answer = call(&url(path), body);
        assert_eq!(answer.0, status, "{path}: {}", answer.1);
    }
    assert_eq!(call(&url("/v1/gifts/a"), None).1.parse::<Value>().unwrap()[2]["state"], "returned");
    assert_eq!(call(&format!("{}/v1/gifts/a", client.api), None).0, 403);
    assert_eq!(call(&format!("{}/gifts/a", client.api), None), (303, String::new()));
}

#[test]
fn a_volunteer_starts_from_one_link_invites_her_family_and_pauses_from_her_page() {
    let mut net = Devnet::without_validators(2);
    let founder = friend(&net);
    let links = rows(&founder, &["sponsor", "--count", "2", "--name", "volunteers"]);
    let link = text(&links[0]["link"]);
    let [config, copy] =
        ["own", "copy"].map(|it| net.path(it).join("relay.toml").display().to_string());
    let [listen, api] = [(); 2].map(|()| spare_address().to_string());
    let init = |config| {
        [
            "relay", "init", &link, "--mbps", "50", "--listen", &listen, "--api", &api, "--config",
            config,
        ]
    };
    let relay = |arguments: &[&str]| -> Value {
        let done = tollgate(&[arguments, &["--json"]].concat());
        assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
        serde_json::from_slice(&done.stdout).unwrap()
    };
    let id = text(&relay(&init(&config))["id"]);
    let source = format!("source = {:?}\nmap_port = false\n", listen.split(':').next().unwrap());
    fs::write(&config, source + &fs::read_to_string(&config).unwrap()).unwrap();
    let node = Node {
        name: "own".into(),
        command: [env!("CARGO_BIN_EXE_tollgate"), "relay", "run", "--config", &config]
            .map(String::from)
            .into(),
        data: net.path("own/data"),
        log: net.path("own/log"),
        api: format!("http://{api}"),
        ..Node::default()
    };
    net.add(node.clone());
    wait("the sponsored relay", || node.is_healthy().then_some(()));
    assert_eq!(states(&founder, "volunteers"), ["taken", "waiting"]);
    let listed = rows(&founder, &["gifts", "list", "volunteers"]);
    assert_eq!([&listed[0]["relay"], &listed[1]["relay"]], [&json!(id), &Value::Null]);
    assert!(failure(&init(&copy)).contains("has been used"));

    let page = wait("her page", || fs::read_to_string(node.data.join("page.link")).ok());
    let url = |path: &str| page.trim().replace("/?", &format!("{path}?"));
    let gift = || Some(json!({ "gift": { "id": "aunt", "amount": GB / 2 } }));
    assert_eq!(call(&url("/v1/invite"), gift()).0, 402);
    assert_eq!(call(&url("/v1/invite").replace("key=", "key=0"), gift()).0, 403);
    wallet(&founder, &["send", &id, "2GB"]);
    assert_eq!(call(&url("/v1/invite"), gift()), (200, call(&url("/v1/invite"), gift()).1));
    let browser = Browser::start();
    browser.open(&url("/"));
    browser.fill("[name=amount]", "0.5");
    browser.follow("[action^='/invite'] button");
    browser.assert_fits("relay-owner");
    let invitation = browser.text("#invitation");
    for link in [&invitation, &text(&relay(&["relay", "invite", "--config", &config])["link"])] {
        let relays = link.parse::<Invitation>().unwrap().relays;
        assert_eq!(Vec::from_iter(relays.iter().map(|it| it.contact.relay.to_string())), [&*id]);
    }
    let mother = User::start(&net, &home(&net, "mother"), &["--invite", &invitation]);
    Origin::start().download(&mother.node, Proxy::Socks, 100_000);
    drop(mother);

    browser.open(&url("/"));
    assert!(browser.text(".tiles").contains("Earned"));
    let rules =
        || serde_json::from_str::<serde_json::Value>(&call(&url("/v1/exit"), None).1).unwrap();
    let before = rules();
    browser.click("option[value=web]");
    browser.follow("[action^='/exit'] button");
    assert!(rules()["allow_ports"].as_array().unwrap().contains(&json!(443)));
    wait("the exit", || node.get("/v1/status").filter(|status| status["exit"] == true));
    assert_eq!(call(&url("/v1/exit"), Some(json!({ "enabled": true }))).0, 422);
    assert_eq!(call(&url("/v1/exit"), Some(before.clone())).0, 200);
    // The form is from before that change, and must not undo it.
    browser.follow("[action^='/exit'] button");
    assert!(browser.text(".notice").contains("settings have changed") && rules() == before);

    assert_eq!(call(&url("/v1/limits"), Some(json!({ "claim_mbps": 0 }))).0, 400);
    assert_eq!(call(&url("/v1/limits"), Some(json!({ "claim_mbps": 50, "paused": true }))).0, 200);
    wait("the pause", || node.get("/v1/status").filter(|status| status["resting"] == "paused"));
    // The form is from before the pause, so only the next one can end it.
    browser.follow("[action^='/limits'] button");
    assert!(browser.text(".notice").contains("settings have changed"));
    assert!(call(&url("/v1/limits"), None).1.contains(r#""paused":true"#));
    browser.click("option[value=false]");
    browser.fill("[name=mbps]", "20");
    browser.follow("[action^='/limits'] button");
    wait("the new claim", || {
        node.get("/v1/status")
            .filter(|status| status["claim_bps"] == 20_000_000 && node.is_healthy())
    });
}

#[test]
fn a_mirror_tells_its_operator_whether_it_reaches_the_ledger() {
    let mut net = Devnet::without_validators(2);
    let network = fs::read_to_string(net.path("network.toml")).unwrap();
    let mut cut_off: tollgate_config::network_file::Contents = toml::from_str(&network).unwrap();
    for endpoint in &mut cut_off.endpoints {
        endpoint.api = spare_address().to_string();
    }
    fs::create_dir(net.path("cut-off")).unwrap();
    tollgate_config::save(&net.path("cut-off/network.toml"), &cut_off).unwrap();
    for (folder, is_healthy, told) in
        [(".", true, "forwarding"), ("cut-off", false, "no validator")]
    {
        let folder = net.path(folder);
        let [network, data] =
            ["network.toml", "mirror-data"].map(|it| folder.join(it).display().to_string());
        let [listen, api] = [(); 2].map(|()| spare_address().to_string());
        let program = env!("CARGO_BIN_EXE_tollgate");
        let flags = ["--network", &network, "--data", &data, "--listen", &listen, "--api", &api];
        let node = Node {
            name: told.into(),
            command: [program, "mirror"].into_iter().chain(flags).map(String::from).collect(),
            log: folder.join("mirror.log"),
            api: format!("http://{api}"),
            ..Node::default()
        };
        net.add(node.clone());
        let gauge = format!("tollgate_mirror_reaches_ledger {}", u8::from(is_healthy));
        wait("the mirror", || node.text("/metrics").filter(|text| text.contains(&gauge)));
        assert_eq!(node.is_healthy(), is_healthy);
        assert_eq!(call(&format!("http://{listen}/health"), None), (404, String::new()));
        let status = Command::new(program).arg("status").current_dir(&folder).output().unwrap();
        assert!(String::from_utf8(status.stdout).unwrap().contains(told));
    }
}
