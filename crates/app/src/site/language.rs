//! The page's languages. Its sentences are [Fluent](https://projectfluent.org) messages, in `locales/`.

use std::fmt::Display;
use std::sync::LazyLock;

use fluent_bundle::concurrent::FluentBundle;
use fluent_bundle::{FluentArgs, FluentResource};

/// English comes first, and is the fallback.
pub static LANGUAGES: LazyLock<[Language; 4]> = LazyLock::new(|| {
    [
        Language::new("en", "English", false, include_str!("../../locales/en.ftl")),
        Language::new("fa", "فارسی", true, include_str!("../../locales/fa.ftl")),
        Language::new("zh", "中文", false, include_str!("../../locales/zh.ftl")),
        Language::new("ru", "Русский", false, include_str!("../../locales/ru.ftl")),
    ]
});

pub struct Language {
    /// Its BCP 47 tag.
    pub tag: &'static str,
    /// What it calls itself.
    pub name: &'static str,
    pub is_right_to_left: bool,
    messages: FluentBundle<FluentResource>,
}

impl Language {
    /// The first that we have of an `Accept-Language` list. Browsers send it best first.
    pub fn choose(wanted: &str) -> &'static Self {
        let find = |entry: &str| {
            let tag = entry.trim().split(['-', ';']).next()?;
            LANGUAGES.iter().find(|language| language.tag.eq_ignore_ascii_case(tag))
        };
        wanted.split(',').find_map(find).unwrap_or(&LANGUAGES[0])
    }

    pub fn text(&self, id: &str) -> String {
        self.format(id, &[])
    }

    pub fn format(&self, id: &str, values: &[(&str, &dyn Display)]) -> String {
        let Some(pattern) = self.messages.get_message(id).and_then(|message| message.value())
        else {
            return id.to_owned();
        };
        // A number must not be parted from its unit, least of all in text that runs the other way.
        let unbroken = |value: &dyn Display| match value.to_string() {
            text if text.starts_with(|first: char| first.is_ascii_digit()) => {
                text.replace(' ', "\u{a0}")
            }
            text => text,
        };
        let values: FluentArgs =
            values.iter().map(|(name, value)| (*name, unbroken(*value))).collect();
        self.messages.format_pattern(pattern, Some(&values), &mut Vec::new()).into_owned()
    }

    fn new(tag: &'static str, name: &'static str, is_right_to_left: bool, source: &str) -> Self {
        let resource = FluentResource::try_new(source.to_owned()).expect("a test reads each file");
        let mut messages = FluentBundle::new_concurrent(vec![tag.parse().expect("a valid tag")]);
        messages.add_resource(resource).expect("no message is defined twice");
        Self { tag, name, is_right_to_left, messages }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};
    use std::fs;

    use super::*;

    /// Each message of a language's file, with the names of its variables.
    fn messages(tag: &str) -> BTreeMap<String, BTreeSet<String>> {
        let source = fs::read_to_string(format!("locales/{tag}.ftl")).unwrap();
        let variables = |text: &str| {
            text.split('$').skip(1).map(|rest| rest.split(' ').next().unwrap().to_owned()).collect()
        };
        let lines = source.lines().filter_map(|line| line.split_once(" = "));
        lines.map(|(id, text)| (id.to_owned(), variables(text))).collect()
    }

    #[test]
    fn every_language_has_every_message_with_the_same_variables() {
        for language in &*LANGUAGES {
            assert_eq!(messages(language.tag), messages("en"), "{}", language.tag);
        }
    }

    #[test]
    fn every_message_is_used() {
        let files = fs::read_dir("src/site").unwrap();
        let code: String =
            files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect();
        for id in messages("en").keys() {
            assert!(code.contains(&format!("\"{id}\"")), "{id}");
        }
    }

    #[test]
    fn the_browsers_first_known_language_is_chosen() {
        for (wanted, tag) in [("de-DE, FA-IR;q=0.9, en;q=0.8", "fa"), ("zh-TW", "zh"), ("", "en")] {
            assert_eq!(Language::choose(wanted).tag, tag);
        }
    }
}
