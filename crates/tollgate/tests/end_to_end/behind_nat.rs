//! The way that real users and volunteers meet, with the kernel's own NAT and firewall in between.

use std::process::Command;

#[test]
fn chromium_loads_https_through_a_volunteer_behind_linux_nat_and_an_exit() {
    let folder = tempfile::tempdir().unwrap();
    // As the first process of its own namespaces, the script takes everything with it when it ends.
    let done = Command::new("unshare")
        .args(["--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"])
        .arg(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/end_to_end/behind_nat.sh"))
        .arg(env!("CARGO_BIN_EXE_tollgate"))
        .arg(folder.path())
        .output()
        .expect("this test needs unshare, and root");
    assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
}
