//! The exit rules that an owner can change on her page, as a form and as JSON.

use std::path::Path;
use std::sync::Arc;

use axum::extract::State;
use axum::extract::rejection::JsonRejection;
use axum::routing::get;
use axum::{Json, Router};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tollgate_app::site::Failure;
use tollgate_protocol::HostRule;
use tollgate_relay::{Config, ExitConfig};
use tollgate_web::form::{self, Form, Shown};
use tollgate_web::page::{Markup, html, section};
use toml_edit::{Array, value};

use super::limits::{self, BadSetting};
use super::site::Site;

/// No field may be left out, since an empty list of allowances allows everything.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExitRules {
    enabled: bool,
    allow_ports: Vec<u16>,
    deny_ports: Vec<u16>,
    allow_hosts: Vec<HostRule>,
    deny_hosts: Vec<HostRule>,
}

#[derive(Default, Deserialize)]
pub struct ExitForm {
    reach: Reach,
    allow_ports: String,
    deny_ports: String,
    allow_hosts: String,
    deny_hosts: String,
}

#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Reach {
    #[default]
    None,
    Web,
    Listed,
    All,
}

impl ExitRules {
    pub fn of(config: &Config) -> Self {
        let ExitConfig { enabled, allow_ports, deny_ports, allow_hosts, deny_hosts, .. } =
            config.exit.clone();
        Self { enabled, allow_ports, deny_ports, allow_hosts, deny_hosts }
    }

    /// Writes only the settings that differ, so that the others keep their comments.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let old = Self::of(&Config::load(path)?).settings();
        let changed = self.settings().into_iter().zip(old);
        let changed = changed.filter(|(new, old)| new.1.to_string() != old.1.to_string());
        limits::edit(path, changed.map(|((key, item), _)| (key, Some(item))))
    }

    fn settings(&self) -> [(&'static str, toml_edit::Item); 5] {
        let ports = |ports: &[u16]| value(Array::from_iter(ports.iter().copied().map(i64::from)));
        let hosts =
            |hosts: &[HostRule]| value(Array::from_iter(hosts.iter().map(HostRule::to_string)));
        [
            ("exit.enabled", value(self.enabled)),
            ("exit.allow_ports", ports(&self.allow_ports)),
            ("exit.deny_ports", ports(&self.deny_ports)),
            ("exit.allow_hosts", hosts(&self.allow_hosts)),
            ("exit.deny_hosts", hosts(&self.deny_hosts)),
        ]
    }
}

impl From<ExitRules> for ExitForm {
    fn from(rules: ExitRules) -> Self {
        fn typed(list: &[impl ToString], separator: &str) -> String {
            Vec::from_iter(list.iter().map(ToString::to_string)).join(separator)
        }
        let reach = match &rules.allow_ports {
            _ if !rules.enabled => Reach::None,
            ports if ports.is_empty() => Reach::All,
            ports if *ports == ExitConfig::WEB_AND_MESSAGING => Reach::Web,
            _ => Reach::Listed,
        };
        Self {
            reach,
            allow_ports: typed(&rules.allow_ports, ", "),
            deny_ports: typed(&rules.deny_ports, ", "),
            allow_hosts: typed(&rules.allow_hosts, "\n"),
            deny_hosts: typed(&rules.deny_hosts, "\n"),
        }
    }
}

impl ExitForm {
    /// `old` are the rules that the form was drawn from.
    fn rules(&self, old: &ExitRules) -> Result<ExitRules, BadSetting> {
        fn words(typed: &str) -> impl Iterator<Item = &str> {
            let is_separator = |letter: char| letter.is_whitespace() || ",;".contains(letter);
            typed.split(is_separator).filter(|word| !word.is_empty())
        }
        let port = |word: &str| {
            let port = word.parse().ok().filter(|&port: &u16| port > 0);
            port.ok_or_else(|| BadSetting(format!("`{word}` is not a port from 1 to 65535")))
        };
        let ports = |typed| words(typed).map(port).collect::<Result<Vec<_>, _>>();
        let hosts = |typed| {
            let rules = words(typed).map(str::parse::<HostRule>);
            rules.collect::<Result<Vec<_>, _>>().map_err(|error| BadSetting(error.to_string()))
        };
        let listed = ports(&self.allow_ports)?;
        let is_edited = !listed.is_empty() && listed != old.allow_ports;
        let allow_ports = match self.reach {
            Reach::Listed if listed.is_empty() => {
                return Err(BadSetting("list at least one port to allow".into()));
            }
            Reach::Web | Reach::All if is_edited => {
                return Err(BadSetting(
                    "to use your own ports, choose “Only the listed ports”".into(),
                ));
            }
            Reach::None | Reach::Listed => listed,
            Reach::Web => ExitConfig::WEB_AND_MESSAGING.into(),
            Reach::All => Vec::new(),
        };
        Ok(ExitRules {
            enabled: self.reach != Reach::None,
            allow_ports,
            deny_ports: ports(&self.deny_ports)?,
            allow_hosts: hosts(&self.allow_hosts)?,
            deny_hosts: hosts(&self.deny_hosts)?,
        })
    }
}

impl Form for ExitForm {
    type Site = Site;
    type Done = ();
    const ACTION: &str = "/exit";
    const PAGE: &str = "/";

    fn settings(site: &Site) -> Option<String> {
        Some(json!(site.load().ok().as_ref().map(ExitRules::of)).to_string())
    }

    async fn carry_out(self, site: Arc<Site>, _: String) -> anyhow::Result<()> {
        site.set_exit_rules(&self.rules(&ExitRules::of(&site.load()?))?).await
    }
}

pub fn routes() -> Router<Arc<Site>> {
    form::route::<ExitForm>().route("/v1/exit", get(as_json).post(change_by_json))
}

async fn as_json(site: State<Arc<Site>>) -> Result<Json<ExitRules>, Failure> {
    Ok(Json(ExitRules::of(&site.load()?)))
}

async fn change_by_json(
    site: State<Arc<Site>>,
    body: Result<Json<ExitRules>, JsonRejection>,
) -> Result<Json<ExitRules>, Failure> {
    match site.set_exit_rules(&body?.0).await {
        Err(error) if error.is::<BadSetting>() => Err(Failure::bad_input(error)),
        Err(error) => Err(error.into()),
        Ok(()) => as_json(site).await,
    }
}

/// The form, with what was typed into it, or else with the rules of `config`.
pub fn controls(form: &mut Shown<ExitForm>, config: &Config) -> Markup {
    let typed = form.typed.take().unwrap_or_else(|| ExitRules::of(config).into());
    let choices = [
        (Reach::None, "none", "None: pass traffic only to other relays"),
        (Reach::Web, "web", "Web and messaging (best for an exit)"),
        (Reach::Listed, "listed", "Only the listed ports"),
        (Reach::All, "all", "Every port that is not denied"),
    ];
    let fields = html! {
        label {
            "Connections to the internet"
            select name="reach" {
                @for (reach, name, text) in choices {
                    option value=(name) selected[reach == typed.reach] { (text) }
                }
            }
        }
        label { "Listed ports" input name="allow_ports" value=(typed.allow_ports); }
        label { "Denied ports" input name="deny_ports" value=(typed.deny_ports); }
        label {
            "Allowed sites and ranges, if not all"
            textarea name="allow_hosts" rows="3" spellcheck="false" { (typed.allow_hosts) }
        }
        label {
            "Denied sites and ranges"
            textarea name="deny_hosts" rows="3" spellcheck="false" { (typed.deny_hosts) }
        }
        button.main { "Save" }
    };
    let hint = "What an exit's users do appears to come from you. After a complaint, deny the address that it names.";
    section("Exit rules", hint, form.around(fields))
}

#[cfg(test)]
mod tests {
    use tollgate_platform::text;

    use super::*;

    fn form(reach: Reach, allow_ports: &str, deny_hosts: &str) -> ExitForm {
        let [allow_ports, deny_hosts] = [allow_ports, deny_hosts].map(String::from);
        ExitForm { reach, allow_ports, deny_hosts, ..ExitRules::of(&Config::default()).into() }
    }

    #[test]
    fn rules_are_saved_however_the_file_spells_its_table_and_no_comment_is_lost() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("relay.toml");
        let old = ExitRules::of(&Config::default());
        let rules = form(Reach::Web, "", "A.example,\r\n203.0.113.0/24 ").rules(&old).unwrap();
        assert!(rules.enabled && rules.allow_ports.contains(&443) && rules.deny_hosts.len() == 2);
        for typed in [
            "# mine\nclaim_mbps = 5\n",
            "claim_mbps = 5\n# mine\nexit.enabled = false\n",
            "claim_mbps = 5\n[exit]\nallow_ports = [22] # mine\n",
            "claim_mbps = 5\nexit = { enabled = false } # mine\n",
        ] {
            std::fs::write(&path, typed).unwrap();
            rules.save(&path).unwrap();
            assert_eq!(ExitRules::of(&Config::load(&path).unwrap()), rules);
            assert!(text::read(&path).unwrap().contains("# mine"), "{typed}");
        }
    }

    #[test]
    fn a_form_that_would_allow_more_than_was_typed_is_refused() {
        let old = ExitRules::of(&Config::default());
        for form in [
            form(Reach::Listed, " ", ""),
            form(Reach::All, "443", ""),
            form(Reach::Listed, "80-90", ""),
            form(Reach::Web, "", "https://a.example/"),
        ] {
            assert!(form.rules(&old).is_err());
        }
    }
}
