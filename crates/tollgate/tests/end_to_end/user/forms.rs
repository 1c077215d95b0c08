//! A form takes effect once, undoes no newer setting, keeps what was typed into it, and says what became of it.

use std::fs;

use rustix::process::Signal;
use tollgate_protocol::{AccountId, Amount};

use super::{User, friend, home, post_link, request, text, wallet};
use crate::browser::Browser;
use crate::devnet::{Devnet, tollgate, wait};

fn typed(browser: &Browser, field: &str) -> String {
    text(&browser.run(&format!("return document.querySelector('{field}').value")))
}

fn relays_own_page(net: &Devnet) -> Browser {
    let browser = Browser::start();
    let link = net.all("relay")[0].data.join("page.link");
    browser.open(wait("its link", || fs::read_to_string(&link).ok()).trim());
    browser
}

/// The text between two marks.
fn between<'a>(page: &'a str, start: &str, end: char) -> &'a str {
    page.split_once(start).expect(page).1.split(end).next().unwrap()
}

#[test]
fn one_form_makes_one_gift_at_a_second_click_after_a_restart_and_beside_a_refused_amount() {
    let mut net = Devnet::without_validators(1);
    let (client, owner) = (net.client(), friend(&net));
    let gifts = || {
        let history = tollgate(&["wallet", "history", &owner[0], &owner[1]]).stdout;
        String::from_utf8(history).unwrap().matches("-500").count()
    };
    let link = |method, body: &str| {
        let page = request(&client, method, "/invite", body);
        between(&page, r#"id="invitation" dir="ltr">"#, '<').to_owned()
    };
    let mut links = Vec::new();
    for made in [1, 2] {
        let page = request(&client, "GET", "/invite", "");
        let form = format!("amount=0.5&id={}", between(&page, r#"name="id" value=""#, '"'));
        std::thread::scope(|scope| {
            scope.spawn(|| request(&client, "POST", "/invite", &form));
            links.push(link("POST", &form));
        });
        assert_eq!(gifts(), made);
        net.stop(&net.client(), Signal::TERM);
        net.restart(&client);
        net.client().read("/v1/channels");
        assert!(request(&client, "POST", "/invite", &form).contains("had already been sent"));
        for (method, body) in [("POST", &*form), ("POST", "amount=lots"), ("GET", "")] {
            assert_eq!(link(method, body), links[made - 1], "{method} {body}");
        }
        assert_eq!(gifts(), made);
    }
    assert_ne!(links[0], links[1]);
}

#[test]
fn in_a_browser_a_reload_shows_the_same_invitation_and_going_back_brings_a_form_for_another() {
    let net = Devnet::without_validators(1);
    let client = net.client();
    let key = fs::read_to_string(client.data.join("page.key")).unwrap();
    let browser = Browser::start();
    browser.open(&format!("{}/invite?key={}", client.api, key.trim()));
    let invite = |amount| {
        browser.fill("[name=amount]", amount);
        browser.follow("form button");
        browser.text("#invitation")
    };
    let go = |script: &str| {
        browser.run(&format!("window.isOld = true; {script}"));
        wait("a new page", || (browser.run("return !window.isOld") == true).then_some(()));
    };
    let first = invite("0.5");
    go("location.reload()");
    assert_eq!(browser.text("#invitation"), first);
    go("history.back()");
    let second = invite("0.5");
    assert_ne!(second, first);
    assert_eq!(invite("lots"), second);
    browser.assert_fits("invite-refused");
}

#[test]
fn a_paying_form_that_is_sent_from_its_own_result_page_shows_its_new_result_after_a_reload() {
    let net = Devnet::without_validators(1);
    let client = net.client();
    let key = fs::read_to_string(client.data.join("page.key")).unwrap();
    wallet(&friend(&net), &["send", &net.all("relay")[0].id, "8GB"]);
    let browser = relays_own_page(&net);
    let open = |path| browser.open(&format!("{}{path}?key={}", client.api, key.trim()));
    let invite_twice = || {
        const BUTTON: &str = "[action^='/invite'] button";
        browser.fill("[name=amount]", "0.5");
        browser.follow(BUTTON);
        let first = browser.text("#invitation");
        browser.fill("[name=amount]", "0.5");
        browser.send_and_reload(BUTTON);
        assert_ne!(browser.text("#invitation"), first, "it shows the first friend's link");
        first
    };
    invite_twice();
    open("/invite");
    let first = invite_twice();
    assert_eq!(browser.text("#waiting-0"), first);
    browser.assert_fits("invite-others");

    open("/redeem");
    browser.fill("[name=link]", &first);
    browser.follow("form button");
    browser.text(".notice.good");
    browser.fill("[name=link]", &tollgate_wallet::Gift::new(Amount(1 << 30)).to_string());
    browser.send_and_reload("form button");
    assert!(browser.text(".notice").contains("did not work"), "{}", browser.text(".notice"));

    const MAKE: &str = "[action^='/gifts'] button";
    let fill = |amount| {
        browser.run("document.querySelector('[name=kind]').value = 'gift'");
        for (field, typed) in [("name", "class"), ("amount", amount), ("count", "2")] {
            browser.fill(&format!("[name={field}]"), typed);
        }
    };
    open("/gifts");
    fill("0.1");
    browser.follow(MAKE);
    fill("0.2");
    browser.send_and_reload(MAKE);
    assert_eq!(typed(&browser, "[name=amount]"), "0.2", "its refusal is not shown");

    open("/backup");
    browser.follow("form button");
    browser.text("#phrase");
    browser.follow("main nav a");
    browser.run("history.back()");
    browser.text("[action^='/backup'] button");
}

#[test]
fn an_old_limits_form_ends_no_pause_that_the_page_or_an_edit_of_the_file_has_begun() {
    let net = Devnet::without_validators(1);
    let file = net.path(&net.all("relay")[0].name).join("relay.toml");
    let is_paused = || fs::read_to_string(&file).unwrap().contains("paused = true");
    let browser = relays_own_page(&net);
    let keep_form = || {
        let script = "const form = document.forms[1]; return [form.action, `${new URLSearchParams(new FormData(form))}`]";
        browser.run(script)
    };
    let send = |form: &serde_json::Value| {
        let script = format!(
            "return fetch({}, {{ method: 'POST', body: new URLSearchParams({}) }}).then(answer => answer.text())",
            form[0], form[1]
        );
        text(&browser.run(&script))
    };
    let set_state = |paused: bool| {
        browser.run(&format!("document.querySelector('[name=paused]').value = '{paused}'"));
        browser.follow("[action^='/limits'] button");
        assert_eq!(is_paused(), paused, "{}", browser.text(".notice"));
    };
    browser.fill("[name=mbps]", "20");
    let sent = keep_form();
    browser.follow("[action^='/limits'] button");
    assert!(browser.text(".notice.good").contains("Saved."));
    set_state(true);
    assert!(send(&sent).contains("settings have changed") && is_paused());

    set_state(false);
    let unsent = keep_form();
    fs::write(&file, format!("paused = true\n{}", fs::read_to_string(&file).unwrap())).unwrap();
    assert!(send(&unsent).contains("settings have changed") && is_paused());
}

#[test]
fn a_mistyped_word_is_named_and_the_phrase_is_kept() {
    let net = Devnet::without_validators(1);
    let link = text(&wallet(&friend(&net), &["invite"])["link"]);
    let phrase = text(&wallet(&friend(&net), &["backup"])["phrase"]).replacen(' ', " qq", 1);
    let mut user = User::launch(&net, &home(&net, "phone"), &[]);
    let browser = Browser::start();
    browser.open(&text(&user.next_line()["page"]));
    browser.fill("[name=link]", &link);
    browser.click("summary");
    browser.fill("[name=phrase]", &phrase);
    browser.follow("form button");
    assert!(browser.text(".notice").contains('2'), "{}", browser.text(".notice"));
    assert!(browser.text(".notice").contains("misspelt"));
    assert_eq!(typed(&browser, "[name=phrase]"), phrase);
}

#[test]
fn a_join_that_waits_for_a_halted_ledger_says_so() {
    let net = Devnet::start(&["--probers", "0", "--relays", "1"]);
    let link = text(&wallet(&friend(&net), &["gift", "2GB", "--invite"])["link"]);
    let validators = &net.all("validator")[..2];
    validators.iter().for_each(|validator| net.stop(validator, Signal::KILL));
    let mut user = User::launch(&net, &home(&net, "phone"), &[]);
    let page = text(&user.next_line()["page"]);
    let browser = Browser::start();
    browser.open(&page);
    let says_so = || text(&browser.run("return document.body.innerText")).contains("Joining");
    assert!(!says_so());
    // A driver cannot look at a page while the next one loads, so the form is sent from aside.
    browser.run(
        "document.forms[0].onsubmit = ({ target }) => {
            fetch(target.action, { method: 'POST', body: new URLSearchParams(new FormData(target)) });
            return false;
        }",
    );
    browser.fill("[name=link]", &link);
    browser.click("form button");
    wait("a sign under the form", || says_so().then_some(()));
    wait("the join to begin", || {
        fs::metadata(format!("{}/wallet.key", home(&net, "phone")[1])).ok()
    });
    browser.open(&page);
    assert!(says_so(), "a reload shows no sign of the join");
}

#[test]
fn the_page_says_that_a_detour_was_saved_and_that_a_bare_invitation_added_no_credit() {
    let net = Devnet::without_validators(1);
    let saved = request(&net.client(), "POST", "/detour", "address=socks5://127.0.0.1:9050");
    assert!(saved.contains("Saved."), "{saved}");
    let link = text(&wallet(&friend(&net), &["invite"])["link"]);
    assert!(post_link(&net.client(), "/redeem", &link).contains("has no credit"));
}

#[test]
fn the_saved_proxy_is_shown_and_goes_only_when_its_box_is_cleared() {
    const PROXY: &str = "socks5://me:p%40ss@127.0.0.1:9050";
    let net = Devnet::without_validators(1);
    let client = net.client();
    let key = fs::read_to_string(client.data.join("page.key")).unwrap();
    let browser = Browser::start();
    for (edit, expected) in
        [(Some(PROXY), PROXY), (None, PROXY), (Some("https://127.0.0.1:9/"), PROXY), (Some(""), "")]
    {
        browser.open(&format!("{}/detour?key={}", client.api, key.trim()));
        edit.inspect(|text| browser.fill("[name=address]", text));
        browser.follow("form button");
        browser.text(".notice.good");
        assert_eq!(typed(&browser, "[name=address]"), expected, "after {edit:?}");
        let saved = tollgate_client::Detour::proxy_saved_in(&client.data);
        assert_eq!(saved.unwrap_or_default(), expected, "after {edit:?}");
    }
}

#[test]
fn one_bad_limit_loses_none_of_the_others() {
    let net = Devnet::without_validators(1);
    let browser = relays_own_page(&net);
    let fields = [("[name=mbps]", "20"), ("[name=quota]", "lots"), ("[name=hours]", "22:00-07:00")];
    fields.iter().for_each(|(field, value)| browser.fill(field, value));
    browser.follow("[action^='/limits'] button");
    assert!(browser.text(".notice.bad").contains("quota"));
    for (field, value) in fields {
        assert_eq!(typed(&browser, field), value);
    }
}

#[test]
fn an_amount_to_pass_on_stays_in_its_own_form_and_the_least_that_is_named_is_taken() {
    let net = Devnet::without_validators(1);
    let browser = relays_own_page(&net);
    let account = AccountId([9; 32]).to_bech32m();
    let send_on = |amount| {
        browser.fill("#pass-on [name=amount]", amount);
        browser.follow("[value=send-always]");
        assert_eq!(typed(&browser, "#pass-on [name=amount]"), amount);
        assert_eq!(typed(&browser, "#sell [name=amount]"), "");
        browser.text(".notice")
    };
    browser.follow("a[href^='/earnings']");
    browser.fill("#pass-on [name=account]", &account);
    assert!(send_on("0.1048").contains("at least 105 MB"));
    assert!(send_on("0.105").contains("Saved."));
    browser.follow("#refresh");
    assert_eq!(typed(&browser, "#pass-on [name=amount]"), "0.105");
    assert_eq!(typed(&browser, "#pass-on [name=account]"), account);
}
