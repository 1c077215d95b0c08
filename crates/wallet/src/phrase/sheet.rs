//! Finds a seed phrase's words in pasted text, by their layout alone.
//!
//! A phrase is either a list that is numbered from 1 to 24, or a block of exactly 24 words: a line, a run of lines with
//! equally many words, a paragraph, or the whole text. There must be only one.

use bip39::Language;

use super::{BadPhrase, WORDS};

/// The zeros of the scripts whose digits are read: ASCII, Arabic, Persian, Devanagari, Bengali, Thai, Burmese and full width.
const ZEROS: [u32; 8] = [0x30, 0x660, 0x6f0, 0x966, 0x9e6, 0xe50, 0x1040, 0xff10];

/// 24 words, which may be misspelt.
pub struct Reading<'a> {
    pub words: Vec<&'a str>,
    /// The other order that their layout allows, if any.
    pub down_columns: Option<Vec<&'a str>>,
}

#[derive(Clone, Copy)]
struct Word<'a> {
    /// The number that stands before it, or 0 for one that cannot be read.
    number: Option<usize>,
    text: &'a str,
}

impl Word<'_> {
    fn is_known(&self) -> bool {
        Language::English.find_word(self.text).is_some()
    }
}

/// An empty one ends a paragraph.
type Line<'a> = Vec<Word<'a>>;

pub fn read(text: &str) -> Result<Reading<'_>, BadPhrase> {
    let mut lines = lines_of(text);
    let count = count_words(&lines);
    let mut found = Vec::from_iter(take_numbered_list(&mut lines)?);
    let paragraphs = Vec::from_iter(lines.split(Vec::is_empty));
    let runs = paragraphs.iter().flat_map(|it| it.chunk_by(|one, next| one.len() == next.len()));
    let blocks = lines.chunks(1).chain(runs).chain(paragraphs.iter().copied()).chain([&lines[..]]);
    for block in blocks.filter(|block| count_words(block) == WORDS) {
        let known = block.iter().flatten().filter(|word| word.is_known());
        // Advice may have 24 words too.
        if count == WORDS || known.count() > WORDS * 3 / 4 {
            found.push(read_block(block)?);
        }
    }
    let first = found.pop().ok_or(BadPhrase::Length(count))?;
    found.iter().all(|other| other.words == first.words).then_some(first).ok_or(BadPhrase::Several)
}

/// Removes the lines on which every word has a number, if there are enough such words to be meant as the phrase.
fn take_numbered_list<'a>(lines: &mut [Line<'a>]) -> Result<Option<Reading<'a>>, BadPhrase> {
    let is_numbered = |line: &Line| line.iter().all(|word| word.number.is_some());
    if lines.iter().filter(|line| is_numbered(line)).flatten().count() <= WORDS / 2 {
        return Ok(None);
    }
    let mut list =
        Vec::from_iter(lines.iter_mut().filter(|line| is_numbered(line)).flat_map(std::mem::take));
    // A title or a date may begin with a number too.
    let first = list.iter().position(|word| word.number == Some(1));
    let last = list.iter().rposition(|word| word.number == Some(WORDS));
    if let Some((first, last)) = first.zip(last).filter(|(first, last)| first < last)
        && !list[..first].iter().chain(&list[last + 1..]).any(Word::is_known)
        && last - first + 1 == WORDS
    {
        list = list[first..=last].to_vec();
    }
    list.sort_by_key(|word| word.number);
    if !list.iter().map(|word| word.number).eq((1..=WORDS).map(Some)) {
        return Err(BadPhrase::Numbers);
    }
    Ok(Some(Reading { words: list.iter().map(|word| word.text).collect(), down_columns: None }))
}

fn read_block<'a>(block: &[Line<'a>]) -> Result<Reading<'a>, BadPhrase> {
    let words = || block.iter().flatten();
    if words().zip(1..).any(|(word, place)| word.number.is_some_and(|number| number != place)) {
        return Err(BadPhrase::Numbers);
    }
    let rows = Vec::from_iter(block.iter().filter(|line| !line.is_empty()));
    // A column beside a longer line is a list with words missing, and a title.
    if (2..WORDS).contains(&rows.iter().filter(|row| row.len() == 1).count()) {
        return Err(BadPhrase::Unclear);
    }
    let down = (0..WORDS).flat_map(|column| rows.iter().filter_map(move |row| row.get(column)));
    Ok(Reading {
        words: words().map(|word| word.text).collect(),
        down_columns: Some(down.map(|word| word.text).collect()),
    })
}

fn count_words(lines: &[Line]) -> usize {
    lines.iter().map(Vec::len).sum()
}

/// A label before a colon is a paragraph of its own. A number that ends a line belongs to the next line's first word.
fn lines_of(text: &str) -> Vec<Line<'_>> {
    let mut lines = Vec::new();
    let mut number = None;
    for text in text.split("\r\n").flat_map(|text| text.split(['\n', '\r'])) {
        let mut line = Line::new();
        let mut words_left =
            text.split(is_gap).filter(|it| !it.chars().all(char::is_numeric)).count();
        for part in text.split_inclusive(':') {
            for token in part.split(is_gap) {
                let word = token.trim_start_matches(char::is_numeric);
                if word.len() < token.len() {
                    number = Some(number_of(&token[..token.len() - word.len()]).unwrap_or(0));
                }
                if !word.is_empty() {
                    line.push(Word { number: number.take(), text: word });
                    words_left -= 1;
                }
            }
            // A label may end in a number, if a whole phrase follows it.
            if part.ends_with(':') && (number.is_none() || !line.is_empty() && words_left == WORDS)
            {
                number = None;
                lines.extend([Line::new(), std::mem::take(&mut line), Line::new()]);
            }
        }
        // What ends a title or a date numbers nothing.
        let is_in_list = line.iter().all(|word| word.number.is_some());
        let numbers = text.split(|letter: char| !letter.is_numeric()).filter(|it| !it.is_empty());
        number =
            number.filter(|it| is_in_list && numbers.count() <= line.len() + 1 && *it <= WORDS);
        if !line.is_empty() || number.is_none() {
            lines.push(line);
        }
    }
    lines
}

fn is_gap(letter: char) -> bool {
    !letter.is_alphanumeric()
}

fn number_of(digits: &str) -> Option<usize> {
    digits.chars().try_fold(0_usize, |number, digit| {
        let value = |zero| u32::from(digit).checked_sub(zero).filter(|value| *value < 10);
        number.checked_mul(10)?.checked_add(ZEROS.into_iter().find_map(value)? as usize)
    })
}
