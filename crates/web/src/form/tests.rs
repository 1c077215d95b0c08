use std::net::SocketAddr;
use std::path::Path;

use axum::routing::get;
use serde::Deserialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::RwLock;

use super::*;

/// One setting. Its form refuses the value `bad`.
struct Site {
    forms: Forms,
    value: Mutex<String>,
    /// The name of each try.
    tries: Mutex<Vec<String>>,
    /// Tries wait while this is held.
    halt: RwLock<()>,
}

#[derive(Default, Deserialize)]
struct Set {
    value: String,
}

impl AsRef<Forms> for Site {
    fn as_ref(&self) -> &Forms {
        &self.forms
    }
}

impl Form for Set {
    type Site = Site;
    type Done = usize;
    const ACTION: &str = "/";

    fn settings(site: &Site) -> Option<String> {
        Some(site.value.lock().clone())
    }

    async fn carry_out(self, site: Arc<Site>, name: String) -> anyhow::Result<usize> {
        site.tries.lock().push(name);
        drop(site.halt.read().await);
        anyhow::ensure!(self.value != "bad", "refused");
        *site.value.lock() = self.value;
        Ok(site.tries.lock().len())
    }
}

struct Browser(SocketAddr);

fn start(data: &Path, value: &str) -> (Arc<Site>, Browser) {
    let page = async |form: Shown<Set>| {
        let outcome = match &form.outcome {
            None => String::new(),
            Some(Outcome::Done(tries)) => format!("done {tries}"),
            Some(Outcome::Repeated(tries)) => format!("repeated {tries}"),
            Some(Outcome::Failed(error)) => {
                format!("{error} {}", form.typed.as_ref().unwrap().value)
            }
            Some(Outcome::Outdated) => "outdated".into(),
        };
        format!("{}|{outcome}", form.around(html! {}).0)
    };
    let site = Arc::new(Site {
        forms: Forms::open(data),
        value: Mutex::new(value.into()),
        tries: Mutex::default(),
        halt: RwLock::default(),
    });
    let routes = route::<Set>()
        .route("/", get(page))
        .route("/aside", post(async |body: String| format!("got `{body}`")))
        .with_state(site.clone());
    let listener = crate::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let browser = Browser(listener.local_addr().unwrap());
    tokio::spawn(crate::serve(listener, routes, Default::default()));
    (site, browser)
}

impl Browser {
    async fn request(&self, line: &str, body: &str) -> String {
        let mut stream = tokio::net::TcpStream::connect(self.0).await.unwrap();
        let request = format!(
            "{line} HTTP/1.0\r\nHost: localhost\r\nContent-Length: {}\r\n\
             Content-Type: application/x-www-form-urlencoded\r\n\r\n{body}",
            body.len()
        );
        stream.write_all(request.as_bytes()).await.unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        answer
    }

    /// A page's hidden fields, and its outcome.
    async fn open(&self, target: &str) -> (String, String) {
        let page = self.request(&format!("GET {target}"), "").await;
        let field = |name| {
            let (_, rest) = page.split_once(&format!(r#"name="{name}" value=""#)).unwrap();
            format!("{name}={}", rest.split('"').next().unwrap())
        };
        ([ID, BASIS].map(field).join("&"), page.rsplit('|').next().unwrap().into())
    }

    async fn new_form(&self) -> String {
        self.open("/").await.0
    }

    /// Returns where the redirect leads.
    async fn post(&self, form: &str, value: &str) -> String {
        let answer = self.request("POST /?key=k", &format!("{form}&value={value}")).await;
        let target = answer.lines().find_map(|line| line.strip_prefix("location: "));
        assert!(answer.starts_with("HTTP/1.0 303") && answer.contains("/?key=k&"), "{answer}");
        target.unwrap().into()
    }

    async fn send(&self, form: &str, value: &str) -> String {
        self.open(&self.post(form, value).await).await.1
    }
}

#[tokio::test]
async fn a_form_that_is_sent_twice_at_once_and_after_a_restart_takes_effect_once() {
    let data = tempfile::tempdir().unwrap();
    let (site, browser) = start(data.path(), "a");
    let form = browser.new_form().await;
    let (one, other) = tokio::join!(browser.send(&form, "b"), browser.send(&form, "b"));
    assert_eq!([one.clone().min(other.clone()), one.max(other)], ["done 1", "repeated 1"]);
    assert_eq!(site.tries.lock().len(), 1);

    let (site, browser) = start(data.path(), "b");
    assert_eq!(browser.send(&form, "b").await, "repeated 1");
    assert!(site.tries.lock().is_empty());
}

#[tokio::test]
async fn a_form_whose_browser_has_left_is_finished_and_its_repeat_gets_the_result() {
    let data = tempfile::tempdir().unwrap();
    let (site, browser) = start(data.path(), "a");
    let form = browser.new_form().await;
    let halt = site.halt.write().await;
    tokio::select! {
        _ = browser.post(&form, "b") => panic!("it was answered in a halt"),
        () = async { while site.tries.lock().is_empty() { tokio::task::yield_now().await } } => {}
    }
    browser.new_form().await;
    drop(halt);
    assert_eq!(browser.send(&form, "b").await, "repeated 1");
}

#[tokio::test]
async fn a_result_page_that_is_loaded_again_does_not_pass_its_success_off_as_the_next_submissions()
{
    let data = tempfile::tempdir().unwrap();
    let (site, browser) = start(data.path(), "a");
    let first = browser.post(&browser.new_form().await, "a").await;
    let (form, outcome) = browser.open(&first).await;
    assert_eq!([outcome, browser.open(&first).await.1], ["done 1"; 2]);

    let halt = site.halt.write().await;
    let reload = async {
        while site.tries.lock().len() < 2 {
            tokio::task::yield_now().await;
        }
        assert_eq!(browser.open(&first).await.1, "");
        drop(halt);
    };
    tokio::join!(browser.post(&form, "a"), reload);
    let (form, outcome) = browser.open(&first).await;
    assert_eq!(outcome, "done 2");
    browser.post(&form, "bad").await;
    assert_eq!(browser.open(&first).await.1, "refused bad");
}

#[tokio::test]
async fn two_tabs_that_send_a_form_together_each_show_their_own_result() {
    let data = tempfile::tempdir().unwrap();
    let (_, browser) = start(data.path(), "a");
    let one = browser.post(&browser.new_form().await, "a").await;
    let other = browser.post(&browser.new_form().await, "a").await;
    assert_eq!([browser.open(&one).await.1, browser.open(&other).await.1], ["done 1", "done 2"]);
}

#[tokio::test]
async fn an_older_form_undoes_no_setting_whoever_made_it() {
    let data = tempfile::tempdir().unwrap();
    let (site, browser) = start(data.path(), "a");
    let [sent, unsent] = [browser.new_form().await, browser.new_form().await];
    assert_eq!(browser.send(&sent, "b").await, "done 1");
    assert_eq!(browser.send(&unsent, "c").await, "outdated");
    for edited in ["d", "a"] {
        *site.value.lock() = edited.into();
        assert_eq!(browser.send(&sent, "b").await, "outdated");
        assert_eq!(*site.value.lock(), edited);
    }
    assert_eq!(browser.send(&browser.new_form().await, "b").await, "done 2");
}

#[tokio::test]
async fn a_form_can_be_corrected_and_its_first_submission_does_not_undo_that() {
    let data = tempfile::tempdir().unwrap();
    let (site, browser) = start(data.path(), "a");
    let form = browser.new_form().await;
    assert_eq!(browser.send(&form, "wrong").await, "done 1");
    assert_eq!(browser.send(&form, "right").await, "done 2");
    assert_eq!(browser.send(&form, "wrong").await, "outdated");
    *site.value.lock() = "edited".into();
    assert_eq!(browser.send(&form, "third").await, "outdated");
}

#[tokio::test]
async fn a_failed_form_keeps_its_name_and_what_was_typed_until_the_settings_change() {
    let data = tempfile::tempdir().unwrap();
    let (site, browser) = start(data.path(), "a");
    let target = browser.post(&browser.new_form().await, "bad").await;
    let (redrawn, outcome) = browser.open(&target).await;
    assert_eq!(outcome, "refused bad");
    browser.send(&redrawn, "bad").await;
    let tries = site.tries.lock().clone();
    assert!(tries.len() == 2 && tries[0] == tries[1], "{tries:?}");
    assert!(!std::fs::read(data.path().join("forms")).unwrap().windows(4).any(|it| it == b"=bad"));

    *site.value.lock() = "edited".into();
    assert_eq!(browser.open(&target).await.1, "outdated");
}

#[tokio::test]
async fn with_a_damaged_log_an_old_form_is_still_refused() {
    let data = tempfile::tempdir().unwrap();
    let (_, browser) = start(data.path(), "a");
    let form = browser.new_form().await;
    browser.send(&form, "b").await;
    std::fs::write(data.path().join("forms"), "damaged").unwrap();
    let (_, browser) = start(data.path(), "c");
    assert_eq!(browser.send(&form, "b").await, "outdated");
}

#[tokio::test]
async fn a_script_needs_no_hidden_field_and_no_other_handler_can_read_a_form() {
    let data = tempfile::tempdir().unwrap();
    let (_, browser) = start(data.path(), "a");
    assert_eq!(browser.send("", "b").await, "done 1");
    assert_eq!(browser.send("", "b").await, "done 2");
    assert!(browser.request("POST /aside", "value=b").await.ends_with("got ``"));
}

/// A form with no fields would need no body.
#[test]
fn no_page_draws_a_form_by_itself() {
    let mut folders = Vec::from_iter(
        std::fs::read_dir("..").unwrap().map(|entry| entry.unwrap().path().join("src")),
    );
    let mut drawers = Vec::new();
    while let Some(path) = folders.pop() {
        if let Ok(entries) = std::fs::read_dir(&path) {
            folders.extend(entries.map(|entry| entry.unwrap().path()));
        } else if std::fs::read_to_string(&path).is_ok_and(|code| code.contains("method=\"post\""))
        {
            drawers.push(path);
        }
    }
    assert_eq!(drawers, [Path::new("../web/src/form.rs")]);
}
