//! The configuration that `init` writes.

use std::fs;
use std::process::Command;

#[test]
fn a_node_whose_folder_is_moved_still_finds_the_network_file_in_it() {
    let parent = tempfile::tempdir().unwrap();
    let [home, moved] = ["home", "moved"].map(|name| parent.path().join(name));
    fs::create_dir(&home).unwrap();
    let mut init = Command::new(env!("CARGO_BIN_EXE_tollgate"));
    init.args(["witness", "init", "--network", "network.toml"]).current_dir(&home);
    assert!(init.status().unwrap().success());
    fs::rename(home, &moved).unwrap();
    let config = tollgate_witness::Config::load(&moved.join("witness.toml")).unwrap();
    assert_eq!(config.network, moved.join("network.toml"));
}
