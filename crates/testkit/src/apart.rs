//! Runs a test in a process of its own.

use std::process::Command;

const MARK: &str = "TOLLGATE_TEST_IS_APART";

/// Runs the calling test again in a new process, behind the words of `wrapper`, and returns true once
/// that has passed. In the new process it returns false, and the test goes on.
pub fn ran_apart(wrapper: &[&str]) -> bool {
    if std::env::var_os(MARK).is_some() {
        return false;
    }
    let done = Command::new("env")
        .args(wrapper)
        .arg(std::env::current_exe().expect("the test program has a path"))
        .args([
            "--exact",
            "--nocapture",
            std::thread::current().name().expect("a test's thread has its name"),
        ])
        .env(MARK, "1")
        .output()
        .expect("`env` should run");
    let [said, complained] = [&done.stdout, &done.stderr].map(|text| String::from_utf8_lossy(text));
    // Not in the panic's message, where the text that an expected failure quotes would pass for that failure.
    eprintln!("{said}{complained}");
    assert!(done.status.success() && said.contains(" 1 passed"), "it failed in its own process");
    true
}

/// Runs `ip` with these words, for a test that [ran apart](ran_apart) in a network of its own.
pub fn ip(words: &str) {
    assert!(std::env::var_os(MARK).is_some(), "this test does not run apart");
    let status = Command::new("ip").args(words.split(' ')).status();
    assert!(status.expect("`ip` should run").success(), "ip {words}");
}
