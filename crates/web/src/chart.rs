//! Small charts, drawn by the node.
//!
//! Only the marks are SVG, stretched to any width. Labels are ordinary text around them, so they
//! stay readable on a phone.

use maud::{Markup, html};
use tollgate_protocol::Timestamp;

use crate::page;

/// One run of values, under one name and colour. `None` leaves a gap.
#[derive(Clone, Debug)]
pub struct Series {
    name: String,
    values: Vec<Option<u64>>,
    is_line: bool,
}

impl Series {
    /// Bars, stacked on those of the series before.
    pub fn bars(name: &str, values: impl IntoIterator<Item = u64>) -> Self {
        Self { name: name.into(), values: values.into_iter().map(Some).collect(), is_line: false }
    }

    /// A line that steps from value to value.
    pub fn line(name: &str, values: impl IntoIterator<Item = Option<u64>>) -> Self {
        Self { name: name.into(), values: values.into_iter().collect(), is_line: true }
    }

    fn at(&self, column: usize) -> Option<u64> {
        self.values.get(column).copied().flatten()
    }
}

/// Draws up to five series over columns named by `labels`. `unit` writes a value for people.
pub fn chart(labels: &[String], series: &[Series], unit: impl Fn(u64) -> String) -> Markup {
    draw(labels, |column| page::text(&labels[column]), series, unit)
}

/// The same, over columns that are moments.
pub fn time_chart(times: &[Timestamp], series: &[Series], unit: impl Fn(u64) -> String) -> Markup {
    let labels: Vec<_> = times.iter().map(|time| time.utc()).collect();
    draw(&labels, |column| page::time(times[column]), series, unit)
}

/// `caption` names the first and the last column under the chart.
fn draw(
    labels: &[String],
    caption: impl Fn(usize) -> Markup,
    series: &[Series],
    unit: impl Fn(u64) -> String,
) -> Markup {
    // A few columns stretched across the page would look like a wall.
    const LEAST_COLUMNS: usize = 12;
    let columns = labels.len().max(LEAST_COLUMNS);
    let stacked = |below: &[Series], column| {
        let bars = below.iter().filter(|series| !series.is_line);
        bars.filter_map(|series| series.at(column)).fold(0, u64::saturating_add)
    };
    let singles = series.iter().flat_map(|series| series.values.iter().flatten().copied());
    let stacks = (0..labels.len()).map(|column| stacked(series, column));
    let highest = singles.chain(stacks).max().unwrap_or(0);
    let top = round_up(highest);
    // A chart of nothing has no scale worth naming.
    let mark = |value| if highest == 0 { String::new() } else { unit(value) };
    let height = |value: u64| 100.0 * value as f64 / top as f64;
    // The newest column is always at the right edge.
    let left = |column: usize| (columns - labels.len() + column) as f64;
    let names: Vec<_> = series.iter().map(|series| series.name.as_str()).collect();
    html! {
        figure.chart dir="ltr" {
            div.scale { span { (mark(top)) } span { (mark(top / 2)) } span { "0" } }
            svg viewBox=(format!("0 0 {columns} 100")) preserveAspectRatio="none"
                role="img" aria-label=(names.join(", ")) {
                path.grid d=(format!("M0 0H{columns}M0 50H{columns}M0 100H{columns}")) {}
                @for (index, one) in series.iter().enumerate() {
                    g class=(format!("series{index}")) {
                        @for (column, label) in labels.iter().enumerate() {
                            @if let Some(value) = one.at(column) {
                                @let tip = html! { title { (label) ": " (one.name) " " (unit(value)) } };
                                @if one.is_line {
                                    @let (x, y) = (left(column), 100.0 - height(value));
                                    @let from = column.checked_sub(1).and_then(|previous| one.at(previous));
                                    @let from = from.map_or(y, |value| 100.0 - height(value));
                                    path d=(format!("M{x} {from:.2}V{y:.2}h1")) { (tip) }
                                } @else {
                                    @let y = 100.0 - height(stacked(&series[..=index], column));
                                    rect x=(left(column) + 0.125) y=(format!("{y:.2}")) width="0.75"
                                        height=(format!("{:.2}", height(value))) { (tip) }
                                }
                            }
                        }
                    }
                }
            }
            figcaption {
                @for (index, name) in names.iter().enumerate() {
                    span class=(format!("key series{index}")) { (name) }
                }
                @if let Some(last) = labels.len().checked_sub(1) {
                    span.range { (caption(0)) " – " (caption(last)) }
                }
            }
        }
    }
}

/// The next round number, whose half is round too.
fn round_up(value: u64) -> u64 {
    let power = 10u64.pow(value.max(1).ilog10());
    let steps = [2, 4, 6, 8, 10].map(|step| power.saturating_mul(step));
    steps.into_iter().find(|&top| top >= value).unwrap_or(value)
}
