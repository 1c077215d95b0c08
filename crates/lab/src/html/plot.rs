//! Plots, as inline SVG.

use maud::{Markup, html};

const WIDTH: f64 = 560.0;
const HEIGHT: f64 = 340.0;
const LEFT: f64 = 58.0;
const BOTTOM: f64 = 44.0;
const MARGIN: f64 = 14.0;
const COLOURS: [&str; 10] = [
    "#2f6fb5", "#d1495b", "#e08a00", "#2a9d6f", "#8a5cc2", "#8c6239", "#d667b1", "#00a3b4",
    "#7a8500", "#666666",
];

/// Points on two linear axes that start at zero.
#[derive(Debug, Default)]
pub struct Plot {
    /// What runs across.
    pub across: &'static str,
    /// What runs up.
    pub up: &'static str,
    /// Whether to join each series' points by a line.
    pub joined: bool,
    /// A dashed line to compare with.
    pub guide: Option<Guide>,
    /// The points, under their series' names.
    pub series: Vec<(String, Vec<(f64, f64)>)>,
}

/// A line to compare with.
#[derive(Clone, Copy, Debug)]
pub enum Guide {
    /// Where both axes are equal.
    Diagonal,
    /// At this height.
    Level(f64),
}

impl Plot {
    /// Draws it, unless it has no points.
    pub fn draw(&self, title: &str, caption: &str) -> Markup {
        let points = || self.series.iter().flat_map(|(_, points)| points);
        let level = if let Some(Guide::Level(level)) = self.guide { level } else { 0.0 };
        let across = ticks(points().map(|point| point.0).fold(0.0, f64::max));
        let up = ticks(points().map(|point| point.1).fold(level, f64::max));
        let right = across[across.len() - 1];
        let top = up[up.len() - 1];
        let x = |value: f64| (LEFT + value / right * (WIDTH - LEFT - MARGIN)).round();
        let y = |value: f64| (HEIGHT - BOTTOM - value / top * (HEIGHT - BOTTOM - MARGIN)).round();
        let line = |points: &[(f64, f64)]| {
            points.iter().map(|point| format!("{},{} ", x(point.0), y(point.1))).collect::<String>()
        };
        let guide = self.guide.map(|guide| match guide {
            Guide::Diagonal => [(0.0, 0.0), (right.min(top), right.min(top))],
            Guide::Level(level) => [(0.0, level), (right, level)],
        });
        let series = || {
            self.series
                .iter()
                .zip(COLOURS.iter().cycle())
                .filter(|((_, points), _)| !points.is_empty())
        };
        html! {
            @if points().next().is_some() {
                figure {
                    h2 { (title) }
                    svg viewBox=(format!("0 0 {WIDTH} {HEIGHT}")) role="img" aria-label=(title) {
                        @for &tick in &across {
                            polyline.grid points=(line(&[(tick, 0.0), (tick, top)])) {}
                            text x=(x(tick)) y=(y(0.0) + 16.0) text-anchor="middle" { (tick) }
                        }
                        @for &tick in &up {
                            polyline.grid points=(line(&[(0.0, tick), (right, tick)])) {}
                            text x=(LEFT - 6.0) y=(y(tick) + 4.0) text-anchor="end" { (tick) }
                        }
                        text x=(x(right / 2.0)) y=(HEIGHT - 6.0) text-anchor="middle" { (self.across) }
                        text transform=(format!("translate(12 {}) rotate(-90)", y(top / 2.0))) text-anchor="middle" { (self.up) }
                        @if let Some(guide) = guide { polyline.guide points=(line(&guide)) {} }
                        @for ((_, points), colour) in series() {
                            @if self.joined && points.len() > 1 {
                                polyline stroke=(colour) points=(line(points)) {}
                            } @else {
                                g fill=(colour) { @for point in points { circle cx=(x(point.0)) cy=(y(point.1)) r="3" {} } }
                            }
                        }
                    }
                    p.legend { @for ((name, _), colour) in series() { span { b style=(format!("color:{colour}")) { "● " } (name) } " " } }
                    figcaption { (caption) }
                }
            }
        }
    }
}

/// Round numbers from zero to at least `most`.
fn ticks(most: f64) -> Vec<f64> {
    let most = most.max(1e-3);
    let power = 10f64.powf((most / 6.0).log10().floor());
    let step =
        [1.0, 2.0, 5.0].into_iter().find(|factor| most / (factor * power) <= 6.0).unwrap_or(10.0)
            * power;
    (0..=(most / step).ceil() as u32)
        .map(|place| (f64::from(place) * step * 1e6).round() / 1e6)
        .collect()
}
