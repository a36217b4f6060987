//! The progress bar of all the tools. It is on standard error, and only if that is a terminal.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

const REDRAW_INTERVAL: Duration = Duration::from_millis(120);

/// A bar that counts in any unit, and vanishes when dropped. Until it has a length it stays empty.
pub fn bar(label: &str) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{spinner} {prefix} {bar:30.cyan/blue} {elapsed} {wide_msg}");
    let bar = ProgressBar::no_length()
        .with_style(style.expect("the template is valid").progress_chars("━╸─"))
        .with_prefix(label.to_owned())
        .with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(REDRAW_INTERVAL);
    bar
}
