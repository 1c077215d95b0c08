//! Chromium, driven over [WebDriver](https://www.w3.org/TR/webdriver2/).

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use base64::Engine;
use serde_json::{Value, json};

use crate::devnet::wait;

/// A browser with one tab. It is closed when this is dropped.
pub struct Browser {
    driver: Child,
    session: String,
}

impl Browser {
    pub fn start() -> Self {
        let mut driver = Command::new("chromedriver")
            .arg("--port=0")
            .stdout(Stdio::piped())
            .spawn()
            .expect("this test needs chromedriver");
        let mut lines = BufReader::new(driver.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let started = lines.find(|line| line.contains("started successfully")).unwrap();
        let port = started.trim_end_matches('.').rsplit(' ').next().unwrap();
        let mut browser = Self { driver, session: format!("http://127.0.0.1:{port}/session") };
        let mut flags = vec!["--headless", "--disable-gpu", "--disable-background-networking"];
        flags.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
        let wanted = json!({ "capabilities": { "alwaysMatch": { "goog:chromeOptions": { "args": flags } } } });
        let made = browser.call("", wanted);
        browser.session += &format!("/{}", made["sessionId"].as_str().unwrap());
        browser
    }

    pub fn open(&self, url: &str) {
        self.call("/url", json!({ "url": url }));
    }

    /// Runs the body of a function in the page.
    pub fn run(&self, script: &str) -> Value {
        self.call("/execute/sync", json!({ "script": script, "args": [] }))
    }

    /// Waits for an element, and returns its text.
    pub fn text(&self, selector: &str) -> String {
        let read = format!("return document.querySelector({})?.textContent", json!(selector));
        wait(selector, || self.run(&read).as_str().map(str::to_owned))
    }

    /// Replaces what is in a field.
    pub fn fill(&self, selector: &str, text: &str) {
        self.act(selector, "clear", json!({}));
        self.act(selector, "value", json!({ "text": text }));
    }

    pub fn click(&self, selector: &str) {
        self.act(selector, "click", json!({}));
    }

    /// Clicks, and waits for the next page.
    pub fn follow(&self, selector: &str) {
        self.run("window.isOld = true");
        self.click(selector);
        let is_loaded = "return !window.isOld && document.readyState == 'complete'";
        wait("the next page", || (self.run(is_loaded) == true).then_some(()));
    }

    /// Sends the form of this button, and reloads the page before the answer has taken its place.
    pub fn send_and_reload(&self, button: &str) {
        self.run(&format!(
            "const button = document.querySelector({});
            const body = new URLSearchParams(new FormData(button.form, button));
            return fetch(button.form.getAttribute('action'), {{ method: 'POST', body, redirect: 'manual' }}).then(() => null)",
            json!(button)
        ));
        self.call("/refresh", json!({}));
    }

    /// Checks that nothing is cut off on a phone or a laptop. With `TOLLGATE_SCREENSHOTS=FOLDER`, it
    /// also saves a picture of each.
    pub fn assert_fits(&self, name: &str) {
        const CUT_OFF: &str =
            "return [document.documentElement, ...document.querySelectorAll('.scroll')]
            .filter(box => box.scrollWidth > box.clientWidth).map(box => box.textContent)";
        for width in [390, 1200] {
            let screen =
                json!({ "width": width, "height": 800, "deviceScaleFactor": 1, "mobile": false });
            self.devtools("Emulation.setDeviceMetricsOverride", screen);
            // Off by default, since no test reads the pictures. Set it to look at the pages after
            // changing one; it has no gain to measure. See journal/client-page.md.
            if let Some(folder) = std::env::var_os("TOLLGATE_SCREENSHOTS") {
                let height = self.run("return document.documentElement.scrollHeight");
                let clip = json!({ "x": 0, "y": 0, "width": width, "height": height, "scale": 1 });
                let whole = json!({ "captureBeyondViewport": true, "clip": clip });
                let picture = self.devtools("Page.captureScreenshot", whole);
                let png =
                    base64::prelude::BASE64_STANDARD.decode(picture["data"].as_str().unwrap());
                let file = std::path::Path::new(&folder).join(format!("{name}-{width}.png"));
                std::fs::write(file, png.unwrap()).unwrap();
            }
            assert_eq!(self.run(CUT_OFF), json!([]), "{name} is cut off at {width} px");
        }
    }

    pub fn devtools(&self, command: &str, parameters: Value) -> Value {
        self.call("/goog/cdp/execute", json!({ "cmd": command, "params": parameters }))
    }

    /// A page that keeps itself current may replace the element between finding and using it.
    fn act(&self, selector: &str, action: &str, body: Value) {
        let query = json!({ "using": "css selector", "value": selector });
        wait(selector, || {
            let found = self.try_call("POST", "/element", &query).ok()?;
            let element = found.as_object()?.values().next()?.as_str()?;
            self.try_call("POST", &format!("/element/{element}/{action}"), &body).ok()
        });
    }

    fn call(&self, path: &str, body: Value) -> Value {
        self.try_call("POST", path, &body).unwrap_or_else(|error| panic!("{path}: {error}"))
    }

    fn try_call(&self, method: &str, path: &str, body: &Value) -> Result<Value, String> {
        let done = Command::new("curl")
            .args(["--silent", "--noproxy", "*", "-X", method, "--data-binary", &body.to_string()])
            .arg(format!("{}{path}", self.session))
            .output()
            .expect("this test needs curl");
        let mut answer: Value =
            serde_json::from_slice(&done.stdout).map_err(|error| error.to_string())?;
        match answer["value"]["error"] {
            Value::Null => Ok(answer["value"].take()),
            _ => Err(answer.to_string()),
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let _ = self.try_call("DELETE", "", &json!({}));
        let _ = self.driver.kill().and_then(|()| self.driver.wait());
    }
}
