//! The latest submissions of a site's forms, on disk.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::{Mutex as Turn, OwnedMutexGuard};
use tollgate_platform::files;

use super::Form;

const FILE: &str = "forms";
const FORMAT: u32 = 1;
/// Several times what a tab's history holds. An older form is still stopped by its basis, or by its payment's id.
const KEPT: usize = 256;
/// What was typed may be megabytes.
const FAILURES_KEPT: usize = 16;

/// What a site remembers of its forms.
pub struct Forms {
    file: PathBuf,
    /// Newest first.
    entries: Mutex<VecDeque<Entry>>,
    /// For each action, the submission that this run last began to carry out.
    begun: Mutex<BTreeMap<&'static str, String>>,
    turns: Mutex<BTreeMap<String, Weak<Turn<()>>>>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Entry {
    pub action: String,
    pub name: String,
    pub id: String,
    /// The settings as it left them or, if it was refused, as it was drawn from them.
    pub basis: Option<String>,
    /// Its result as JSON, once it has succeeded.
    pub done: Option<String>,
    /// It may have a seed phrase, so it is not saved.
    #[borsh(skip)]
    pub failure: Option<Failure>,
    /// Whether no page has shown it since it was last sent.
    #[borsh(skip)]
    pub is_unseen: bool,
}

#[derive(Clone)]
pub(super) struct Failure {
    pub error: Arc<anyhow::Error>,
    pub typed: Arc<str>,
}

impl Forms {
    /// Reads what was saved in a node's data folder. Forms are safe without that, so no failure stops the page.
    pub fn open(data: &Path) -> Self {
        let file = data.join(FILE);
        let entries = files::load(&file, FORMAT).unwrap_or_else(|error| {
            tracing::warn!("the results of earlier forms are forgotten: {error}");
            None
        });
        let entries = Mutex::new(entries.unwrap_or_default());
        Self { file, entries, begun: Mutex::default(), turns: Mutex::default() }
    }

    /// The results of a form's successes, newest first.
    pub fn results<F: Form>(&self) -> Vec<F::Done> {
        self.entries.lock().iter().filter_map(Entry::result::<F>).collect()
    }

    pub(super) fn find(&self, name: &str) -> Option<Entry> {
        self.entries.lock().iter().find(|entry| entry.name == name).cloned()
    }

    pub(super) fn begin(&self, action: &'static str, name: &str) {
        self.begun.lock().insert(action, name.into());
    }

    pub(super) fn last_begun(&self, action: &str) -> Option<String> {
        self.begun.lock().get(action).cloned()
    }

    /// The last submission of a form to be carried out, unless that is under way or was cut short.
    pub(super) fn newest(&self, action: &str) -> Option<Entry> {
        let is_success = |entry: &&Entry| entry.action == action && entry.done.is_some();
        match self.last_begun(action) {
            Some(name) => self.find(&name),
            None => self.entries.lock().iter().find(is_success).cloned(),
        }
    }

    pub(super) fn set_unseen(&self, name: &str, is_unseen: bool) {
        if let Some(entry) = self.entries.lock().iter_mut().find(|entry| entry.name == name) {
            entry.is_unseen = is_unseen;
        }
    }

    /// Whether a submission of the form with this id left the settings so.
    pub(super) fn has_left(&self, id: &str, basis: &Option<String>) -> bool {
        self.entries.lock().iter().any(|entry| entry.id == id && entry.basis == *basis)
    }

    pub(super) fn save(&self, entry: Entry) {
        let mut entries = self.entries.lock();
        entries.retain(|older| older.name != entry.name);
        entries.push_front(entry);
        entries.truncate(KEPT);
        for older in entries.iter_mut().skip(FAILURES_KEPT) {
            older.failure = None;
        }
        if let Err(error) = files::save(&self.file, FORMAT, &*entries) {
            tracing::warn!("a form's result will be forgotten at the next start: {error}");
        }
    }

    pub(super) async fn take_turn(&self, subject: &str) -> OwnedMutexGuard<()> {
        let turn = {
            let mut turns = self.turns.lock();
            turns.retain(|_, turn| turn.strong_count() > 0);
            let turn = turns.get(subject).and_then(Weak::upgrade).unwrap_or_default();
            turns.insert(subject.into(), Arc::downgrade(&turn));
            turn
        };
        turn.lock_owned().await
    }
}

impl Entry {
    pub fn new(action: &str, name: String, id: String, basis: Option<String>) -> Self {
        Self { action: action.into(), name, id, basis, done: None, failure: None, is_unseen: true }
    }

    pub fn result<F: Form>(&self) -> Option<F::Done> {
        serde_json::from_str(self.done.as_ref().filter(|_| self.action == F::ACTION)?).ok()
    }
}
