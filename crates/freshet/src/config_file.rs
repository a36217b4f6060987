//! `--config FILE`: each setting in the file stands for the flag of the same name, unless that
//! flag or its environment variable is given. So the flags are the only list of settings.

use std::ffi::OsString;
use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::{Context, Result, anyhow, bail};
use clap::parser::ValueSource;
use clap::{ArgMatches, Command};
use toml::{Table, Value};

/// The variables that are read directly, and not as flags.
const OTHER_VARIABLES: [&str; 3] =
    ["FRESHET_EMULATOR_SECRET", "FRESHET_LAUNCHER_PID", "FRESHET_SIMD"];

/// Those of every subcommand, since one environment often serves several.
static FLAG_VARIABLES: OnceLock<Vec<OsString>> = OnceLock::new();

/// Whether any part of the program reads this variable. It knows the flags once [`extend`] has run.
pub fn is_known_variable(name: &str) -> bool {
    OTHER_VARIABLES.contains(&name)
        || FLAG_VARIABLES.get().into_iter().flatten().any(|it| it == name)
}

/// The command line, followed by the flags that its config file adds.
pub fn extend(command: Command, mut line: Vec<OsString>) -> Result<Vec<OsString>> {
    let flags = command.get_subcommands().flat_map(Command::get_arguments);
    FLAG_VARIABLES.get_or_init(|| flags.filter_map(|flag| Some(flag.get_env()?.into())).collect());
    // Whatever is wrong with the line is reported when it is parsed in earnest.
    let Ok(matches) = command.clone().ignore_errors(true).try_get_matches_from(&line) else {
        return Ok(line);
    };
    let Some((name, given)) = matches.subcommand() else { return Ok(line) };
    let Ok(Some(path)) = given.try_get_one::<PathBuf>("config") else { return Ok(line) };
    let subcommand = command.find_subcommand(name).context("a parsed subcommand exists")?;
    let flags = std::fs::read_to_string(path).map_err(Into::into);
    let flags = flags.and_then(|text| flags_from(&text, subcommand, given));
    line.extend(flags.with_context(|| format!("cannot use the config file {}", path.display()))?);
    Ok(line)
}

fn flags_from(text: &str, subcommand: &Command, given: &ArgMatches) -> Result<Vec<OsString>> {
    // The parser's full message quotes the line, which may hold a key.
    let table: Table = text.parse().map_err(|error: toml::de::Error| {
        let before = text.get(..error.span().map_or(0, |span| span.start)).unwrap_or("");
        anyhow!("line {}: {}", before.matches('\n').count() + 1, error.message())
    })?;
    let mut flags = Vec::new();
    for (setting, value) in table {
        let long = setting.replace('_', "-");
        let mut known = subcommand.get_arguments().filter(|flag| flag.get_id() != "config");
        let Some(flag) = known.find(|flag| flag.get_long() == Some(&long)) else {
            bail!("unknown setting `{setting}`: see `freshet {} --help`", subcommand.get_name());
        };
        let value = match value {
            Value::String(text) => text,
            Value::Integer(number) => number.to_string(),
            Value::Float(number) => number.to_string(),
            Value::Boolean(truth) => truth.to_string(),
            _ => bail!("`{setting}` must be a string, a number, true or false"),
        };
        if given.value_source(flag.get_id().as_str()) <= Some(ValueSource::DefaultValue) {
            flags.push(format!("--{long}={value}").into());
        }
    }
    Ok(flags)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;
    use crate::CommandLine;

    const EXAMPLE: &str = include_str!("../../../freshet.example.toml");

    fn flags(text: &str, line: &[&str]) -> Result<Vec<OsString>> {
        let node = CommandLine::command().find_subcommand("node").unwrap().clone();
        flags_from(text, &node, &node.clone().ignore_errors(true).get_matches_from(line))
    }

    #[test]
    fn flags_override_the_file_and_the_file_overrides_defaults() {
        let added =
            flags("sponsors = 0\nweight = 5\ncache_memory = '1GiB'", &["node", "--weight=7"]);
        assert_eq!(added.unwrap(), ["--cache-memory=1GiB", "--sponsors=0"]);
    }

    #[test]
    fn mistakes_are_refused_without_quoting_a_value() {
        assert!(flags("leese = 0", &["node"]).unwrap_err().to_string().contains("`leese`"));
        let unquoted = flags("\napi-key = hunter2", &["node"]).unwrap_err().to_string();
        assert!(unquoted.starts_with("line 2") && !unquoted.contains("hunter2"), "{unquoted}");
    }

    #[test]
    fn the_example_shows_every_setting_of_a_node_with_a_valid_value() {
        let uncommented = EXAMPLE.lines().map(|line| line.strip_prefix('#').unwrap_or(line));
        let settings: Vec<_> = uncommented.filter(|line| !line.starts_with(' ')).collect();
        let flags = flags(&settings.join("\n"), &["node"]).unwrap();
        let node = CommandLine::command().find_subcommand("node").unwrap().clone();
        let shown = node.get_arguments().filter(|it| !it.is_hide_set());
        assert_eq!(flags.len(), shown.count() - 1, "all but --config");
        node.try_get_matches_from([vec!["node".into()], flags].concat()).unwrap();
    }
}
