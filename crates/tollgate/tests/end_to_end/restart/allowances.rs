//! An office's allowance, on the real programs.

use super::*;

#[test]
fn an_allowance_goes_on_after_an_export_and_a_restart_and_the_books_add_up() {
    const AMOUNT: u64 = 50_000_000;
    let mut net = Devnet::start(&["--relays", "1", "--probers", "0"]);
    let [giver, holder, network] = ["giver.key", "holder.key", "network.toml"]
        .map(|name| net.path(name).display().to_string());
    let wallet = |key: &str, arguments: &[&str]| {
        attempt(&[&["wallet"], arguments, &["--key", key, "--network", &network]].concat())
    };
    for key in [&giver, &holder] {
        assert!(tollgate(&["found", "--key", key]).status.success());
    }
    let account = wallet(&giver, &["balance"]).unwrap()["account"].take();
    let config = net.client().command[4].clone();
    succeed(&["wallet", "send", account.as_str().unwrap(), "5GB", "--config", &config]);
    let made = wallet(&giver, &["gift", "50MB", "--every", "2s", "--name", "office"]).unwrap();
    wallet(&holder, &["redeem", made["link"].as_str().unwrap()]).unwrap();
    let collect = || {
        wait("a period", || {
            wallet(&holder, &["allowances"]).ok().filter(|done| done["collected"] == AMOUNT)
        })
    };
    collect();
    let lost = net.all("validator").split_off(2);
    invite_and_restart(&mut net, 2);
    lost.iter().for_each(|node| net.forget(node));
    collect();

    let revoked = wallet(&giver, &["gifts", "revoke", "office"]).unwrap();
    let paid = revoked["allowance"]["paid"].as_u64().unwrap();
    assert!(paid >= 3 * AMOUNT, "{revoked}");
    assert_eq!(wallet(&holder, &["allowances"]).unwrap()["allowances"][0]["state"], "revoked");
    assert_eq!(wallet(&holder, &["balance"]).unwrap()["total"], paid);
    let fees = (paid / AMOUNT + 1) << 20;
    assert_eq!(wallet(&giver, &["balance"]).unwrap()["total"], 5_000_000_000 - paid - fees);
    net.settle(1);
    assert_eq!(succeed(&["verify", "--network", &network])["era"], 1);
}
