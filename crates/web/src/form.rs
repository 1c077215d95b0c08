//! Forms that take effect once, and undo no newer setting.
//!
//! A form is drawn with two hidden fields: a random `id`, and its `basis`, which is a hash of the settings that it
//! could undo. A submission is known by its id and all that was typed into it.
//!
//! | A submission | Is |
//! | --- | --- |
//! | Whose settings have changed since it was drawn or last sent, other than by a correction of the same form | Refused as outdated |
//! | That has succeeded before | Shown its first result |
//! | That is under way | Made to wait for that result |
//! | That is new, failed, or was cut short | Carried out, under the same name at every try |
//!
//! Each is answered by a redirect to a page that shows the result, so reloading that page sends nothing. That page has the
//! form too, and a browser stays on it until the next answer comes. So once it has shown its own success, it shows the
//! form's newest submission instead, and an old result is never taken for the answer to a new one. A script that
//! sends no hidden fields makes a new submission each time. [`serve`](crate::serve) hides a form's body from any
//! handler that is not made by [`route`].

mod log;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Query, RawForm, Request, State};
use axum::http::request::Parts;
use axum::http::{StatusCode, Uri, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::post;
use axum::{Extension, Router};
use maud::{Markup, html};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tollgate_protocol::Digest;

pub use self::log::Forms;
use self::log::{Entry, Failure};

const ID: &str = "id";
const BASIS: &str = "basis";
/// In a page's query, the submission whose result it shows.
const SENT: &str = "sent";
/// In a page's query, if that submission had succeeded before.
const AGAIN: &str = "again";

/// What is typed into a form, and what to do with it.
pub trait Form: DeserializeOwned + Default + Send + 'static {
    /// What the form acts on.
    type Site: AsRef<Forms> + Send + Sync + 'static;
    /// What the page needs in order to show a success. It is saved, so that it outlives a restart.
    type Done: Serialize + DeserializeOwned + Send;

    /// The path that it is sent to.
    const ACTION: &str;
    /// The page that has the form, and shows its result.
    const PAGE: &str = Self::ACTION;
    /// Where a success leads, if not to that page.
    const NEXT: Option<&str> = None;
    /// Whether the work goes on if the browser leaves. Stop it only if its result is worthless unless it is seen.
    const OUTLIVES_BROWSER: bool = true;

    /// The settings that this form could undo, as they are now, whoever has made them. `None` if it changes none.
    fn settings(site: &Self::Site) -> Option<String>;

    /// Does what was asked. A crash may come before the success is saved, so a payment must take `name` as its id.
    fn carry_out(
        self,
        site: Arc<Self::Site>,
        name: String,
    ) -> impl Future<Output = anyhow::Result<Self::Done>> + Send;
}

/// A form as a page is to show it. Extract it before reading the settings that fill it in.
pub struct Shown<F: Form> {
    /// What became of the submission that led to this page.
    pub outcome: Option<Outcome<F::Done>>,
    /// What was typed into that, if it failed.
    pub typed: Option<F>,
    action: String,
    id: String,
    basis: Option<String>,
}

/// What became of a submission.
pub enum Outcome<T> {
    /// It succeeded.
    Done(T),
    /// It had succeeded before, and nothing was done again.
    Repeated(T),
    /// It failed, or its success is not confirmed.
    Failed(Arc<anyhow::Error>),
    /// The settings have changed since, and it has not undone that.
    Outdated,
}

/// Takes a form. The caller decides who may send it.
pub fn route<F: Form>() -> Router<Arc<F::Site>> {
    Router::new().route(F::ACTION, post(receive::<F>))
}

impl<F: Form> Shown<F> {
    /// The form, around these fields and buttons.
    pub fn around(&self, fields: Markup) -> Markup {
        html! {
            // A browser must not fill a new form in from an older one.
            form method="post" action=(self.action) autocomplete="off" {
                input type="hidden" name=(ID) value=(self.id);
                @if let Some(basis) = &self.basis { input type="hidden" name=(BASIS) value=(basis); }
                (fields)
            }
        }
    }

    /// The result of the submission that led to this page, if it has succeeded.
    pub fn done(&self) -> Option<&F::Done> {
        match &self.outcome {
            Some(Outcome::Done(done) | Outcome::Repeated(done)) => Some(done),
            _ => None,
        }
    }
}

impl<F: Form> FromRequestParts<Arc<F::Site>> for Shown<F> {
    type Rejection = Infallible;

    async fn from_request_parts(page: &mut Parts, site: &Arc<F::Site>) -> Result<Self, Infallible> {
        let mut query = query_of(&page.uri);
        let (sent, is_repeat) = (take(&mut query, SENT), take(&mut query, AGAIN).is_some());
        let entry = submission_to_show::<F>(forms::<F>(site), sent.as_deref()).await;
        let mut shown = Self {
            outcome: None,
            typed: None,
            action: link(F::ACTION, &query),
            id: new_id(),
            basis: basis::<F>(site),
        };
        let Some(entry) = entry else { return Ok(shown) };
        let is_repeat = is_repeat && sent.as_ref() == Some(&entry.name);
        if entry.basis != shown.basis {
            shown.outcome = Some(Outcome::Outdated);
        } else if let Some(done) = entry.result::<F>() {
            shown.outcome =
                Some(if is_repeat { Outcome::Repeated(done) } else { Outcome::Done(done) });
        } else if let Some(Failure { error, typed }) = entry.failure {
            shown.outcome = Some(Outcome::Failed(error));
            shown.typed = serde_urlencoded::from_str(&typed).ok();
            // What is not confirmed may yet happen, so pressing the button again must be the same submission.
            shown.id = entry.id;
        }
        Ok(shown)
    }
}

/// The submission whose result belongs on a page that names the one that was `sent`, if any.
async fn submission_to_show<F: Form>(forms: &Forms, sent: Option<&str>) -> Option<Entry> {
    /// Enough for work to notice that its browser has left, or else to end.
    const TIMEOUT: Duration = Duration::from_secs(2);
    if let Some(name) = forms.last_begun(F::ACTION).filter(|_| !F::OUTLIVES_BROWSER) {
        tokio::time::timeout(TIMEOUT, forms.take_turn(&name)).await.ok();
    }
    let entry = match sent.and_then(|name| forms.find(name)).filter(|it| it.action == F::ACTION) {
        Some(own) if own.done.is_some() && !own.is_unseen => forms.newest(F::ACTION),
        // Such a result is worthless unless it is seen.
        None if !F::OUTLIVES_BROWSER => forms.newest(F::ACTION).filter(|it| it.is_unseen),
        own => own,
    }?;
    forms.set_unseen(&entry.name, false);
    Some(entry)
}

/// A form's body, where only [`receive`] can find it.
#[derive(Clone)]
struct Sealed(Arc<Mutex<Body>>);

pub(crate) async fn seal(mut request: Request, next: Next) -> Response {
    let kind = request.headers().get(header::CONTENT_TYPE).map(|kind| kind.as_bytes());
    if kind.is_some_and(|kind| kind.starts_with(b"application/x-www-form-urlencoded")) {
        let body = std::mem::take(request.body_mut());
        request.extensions_mut().insert(Sealed(Arc::new(Mutex::new(body))));
    }
    next.run(request).await
}

type Pairs = Vec<(String, String)>;

struct Submission<F> {
    fields: F,
    /// Those fields, URL-encoded.
    typed: Arc<str>,
    /// A hash of the form's action, its id and those fields.
    name: String,
    id: String,
    basis: Option<String>,
}

enum Handled {
    Done,
    Repeated,
    NotDone,
}

async fn receive<F: Form>(
    State(site): State<Arc<F::Site>>,
    sealed: Option<Extension<Sealed>>,
    mut request: Request,
) -> Result<Redirect, Response> {
    let mut query = query_of(request.uri());
    if let Some(Extension(Sealed(body))) = sealed {
        *request.body_mut() = std::mem::take(&mut body.lock());
    }
    let RawForm(body) =
        RawForm::from_request(request, &()).await.map_err(IntoResponse::into_response)?;
    let submission = Submission::<F>::read(&body).map_err(|error| {
        (StatusCode::UNPROCESSABLE_ENTITY, format!("the form cannot be read: {error}\n"))
            .into_response()
    })?;
    let name = submission.name.clone();
    let handled = if F::OUTLIVES_BROWSER {
        let handled = tokio::spawn(submission.handle(site)).await;
        handled.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR.into_response())?
    } else {
        submission.handle(site).await
    };
    query.retain(|(key, _)| key != SENT && key != AGAIN);
    if let (Some(next), Handled::Done | Handled::Repeated) = (F::NEXT, &handled) {
        return Ok(Redirect::to(&link(next, &query)));
    }
    query.push((SENT.into(), name));
    if matches!(handled, Handled::Repeated) {
        query.push((AGAIN.into(), "true".into()));
    }
    Ok(Redirect::to(&link(F::PAGE, &query)))
}

impl<F: Form> Submission<F> {
    fn read(body: &[u8]) -> anyhow::Result<Self> {
        let mut pairs: Pairs = serde_urlencoded::from_bytes(body)?;
        let id = take(&mut pairs, ID).filter(|id| !id.is_empty()).unwrap_or_else(new_id);
        let basis = take(&mut pairs, BASIS);
        anyhow::ensure!(id.len().max(basis.as_ref().map_or(0, String::len)) <= 64, "it is damaged");
        pairs.sort();
        let typed = serde_urlencoded::to_string(pairs)?;
        let name = Digest::of("tollgate/form/1", &(F::ACTION, &id, &typed)).to_string();
        Ok(Self {
            fields: serde_urlencoded::from_str(&typed)?,
            typed: typed.into(),
            name,
            id,
            basis,
        })
    }

    async fn handle(self, site: Arc<F::Site>) -> Handled {
        let Self { fields, typed, name, id, basis: drawn_from } = self;
        let forms = forms::<F>(&site);
        // Forms that share settings take turns. Any other waits only for itself.
        let has_settings = F::settings(&site).is_some();
        let _turn = forms.take_turn(if has_settings { F::ACTION } else { &name }).await;
        let current = basis::<F>(&site);
        forms.set_unseen(&name, true);
        let mut entry = match forms.find(&name) {
            Some(earlier) if earlier.basis != current => return Handled::NotDone,
            Some(earlier) if earlier.done.is_some() => return Handled::Repeated,
            Some(earlier) => earlier,
            None => {
                let is_current = drawn_from.is_none() || drawn_from == current;
                let is_correction = forms.has_left(&id, &current);
                let entry = Entry::new(F::ACTION, name, id, drawn_from);
                if !is_current && !is_correction {
                    forms.save(entry);
                    return Handled::NotDone;
                }
                entry
            }
        };
        forms.begin(F::ACTION, &entry.name);
        let result = fields.carry_out(site.clone(), entry.name.clone()).await;
        entry.basis = basis::<F>(&site);
        (entry.done, entry.failure) = match result.and_then(|it| Ok(serde_json::to_string(&it)?)) {
            Ok(done) => (Some(done), None),
            Err(error) => (None, Some(Failure { error: Arc::new(error), typed })),
        };
        let handled = if entry.done.is_some() { Handled::Done } else { Handled::NotDone };
        forms.save(entry);
        handled
    }
}

fn forms<F: Form>(site: &F::Site) -> &Forms {
    site.as_ref()
}

fn basis<F: Form>(site: &F::Site) -> Option<String> {
    F::settings(site).map(|settings| Digest::of("tollgate/form/basis/1", &settings).to_string())
}

fn new_id() -> String {
    Digest(tollgate_runtime::random()).to_string()
}

fn query_of(uri: &Uri) -> Pairs {
    Query::try_from_uri(uri).map(|Query(pairs)| pairs).unwrap_or_default()
}

fn take(pairs: &mut Pairs, key: &str) -> Option<String> {
    pairs.extract_if(.., |(name, _)| name == key).last().map(|(_, value)| value)
}

/// The query has the page's key and language.
fn link(path: &str, query: &Pairs) -> String {
    format!("{path}?{}", serde_urlencoded::to_string(query).unwrap_or_default())
}

#[cfg(test)]
mod tests;
