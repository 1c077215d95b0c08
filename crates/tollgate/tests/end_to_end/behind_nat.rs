//! The way that real users and volunteers meet, with the kernel's own NAT and firewall in between.

use std::process::Command;

fn run(script: &str) {
    let folder = tempfile::tempdir().unwrap();
    // As the first process of its own namespaces, the script takes everything with it when it ends.
    let done = Command::new("unshare")
        .args(["--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"])
        .arg(format!("{}/tests/end_to_end/{script}", env!("CARGO_MANIFEST_DIR")))
        .arg(env!("CARGO_BIN_EXE_tollgate"))
        .arg(folder.path())
        .output()
        .expect("this test needs unshare, and root");
    assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
}

#[test]
fn chromium_loads_https_through_a_volunteer_behind_linux_nat_and_an_exit() {
    run("behind_nat.sh");
}

#[test]
fn a_whole_device_with_chromium_is_covered_leaks_nothing_and_gets_its_routes_back() {
    run("whole_device.sh");
}
