//! A user's folder as the first release left it, on a devnet that is gone.
//!
//! She joined with 2 GB, sent 5 MB, gave 6 MB and redeemed 7 MB. A command that sent 9 MB was killed before its
//! answer. The ledger then stopped, she pasted a gift into her page, and her client was killed.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tempfile::TempDir;
use tollgate_platform::home::Home;
use tollgate_protocol::{Amount, SecretKey};
use tollgate_uplink::Uplink;
use tollgate_wallet::{Event, Outcome, Wallet};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/format1");
const PASTED: &str = "tollgate-gift:6h7W1nkLmzsy1BWEt7xKjqoVhvU4kSR44y5NzZ6";
/// What that release's `wallet balance` said.
const TOTAL: Amount = Amount(1_990_757_120);

fn copy_of_fixture() -> TempDir {
    let folder = tempfile::tempdir().unwrap();
    fs::create_dir(folder.path().join("data")).unwrap();
    for name in ["wallet.key", "wallet.history", "wallet.gifts", "data/wallet"] {
        fs::copy(Path::new(FIXTURE).join(name), folder.path().join(name)).unwrap();
    }
    folder
}

/// Opens the folder as a command does, and then as a client.
async fn assert_opens_whole(folder: &Path) {
    let (network, _) =
        tollgate_config::load_network(&Path::new(FIXTURE).join("network.toml")).unwrap();
    let uplink = Uplink::new(network, Vec::new());
    let seed = hex::decode(fs::read_to_string(folder.join("wallet.key")).unwrap().trim()).unwrap();
    let key = SecretKey::from_seed(seed.try_into().unwrap());
    let data = folder.join("data");
    let owner = Home::within(folder).take().unwrap();
    let account = Wallet::open_account(&owner, key.clone(), Some(&data), uplink.clone()).unwrap();
    let wallet = Wallet::open_as(&owner, key, &data, uplink.clone(), uplink).unwrap();
    for opened in [&account, &wallet] {
        let listed = opened.history(&[]).into_iter().map(|movement| match movement.event {
            Event::Sent { amount, .. } => ("sent", amount.0 / 1_000_000, movement.outcome),
            Event::Gave { amount } => ("gave", amount.0 / 1_000_000, movement.outcome),
            Event::Redeemed { amount } => ("redeemed", amount.0 / 1_000_000, movement.outcome),
            event => panic!("{event:?}"),
        });
        let expected = [
            ("redeemed", 2000, Outcome::Done),
            ("sent", 5, Outcome::Done),
            ("gave", 6, Outcome::Done),
            ("redeemed", 7, Outcome::Done),
            ("sent", 9, Outcome::Pending),
        ];
        assert_eq!(Vec::from_iter(listed), expected);
        assert!(opened.knows(PASTED.parse().unwrap()));
        assert_eq!(opened.gift_files(), [folder.join("wallet.gifts")]);
    }
    assert_eq!(wallet.balance().total(), TOTAL);
    assert_eq!(wallet.channels().iter().filter_map(|it| wallet.funding(it.id)).count(), 2);
    wallet.stop().await.unwrap();
    drop(wallet);
    tokio::time::sleep(Duration::from_millis(1)).await;
}

/// The migration appends the record's gifts to the history, and later replaces the record in one step.
#[tokio::test(start_paused = true)]
async fn a_folder_of_the_first_release_opens_whole_wherever_its_migration_is_killed() {
    let migrated = copy_of_fixture();
    let read = |name| fs::read(migrated.path().join(name)).unwrap();
    let [old_history, old_record] = ["wallet.history", "data/wallet"].map(read);
    assert_opens_whole(migrated.path()).await;
    let history = read("wallet.history");
    assert!(history.len() > old_history.len() && read("data/wallet") != old_record);
    assert_opens_whole(migrated.path()).await;
    assert_eq!(read("wallet.history"), history);

    for written in (old_history.len()..=history.len()).rev().step_by(41) {
        let folder = copy_of_fixture();
        fs::write(folder.path().join("wallet.history"), &history[..written]).unwrap();
        for _ in 0..2 {
            assert_opens_whole(folder.path()).await;
        }
    }
}
