use std::path::Path;

use toml::{Table, Value};

use super::Scenario;

/// What the command line changes.
#[derive(Clone, Debug, Default)]
pub struct Overrides {
    pub seed: Option<u64>,
    /// Each `KEY=VALUE`, with dots between tables and numbers for places in lists: `faults.0.at_s=30`.
    pub sets: Vec<String>,
    /// Leaves out churn and faults.
    pub calm: bool,
}

/// One line that says what to fix.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ScenarioError(pub(super) String);

impl Scenario {
    pub fn load(path: &Path, overrides: &Overrides) -> Result<Self, ScenarioError> {
        let file = path.display();
        let text = std::fs::read_to_string(path)
            .map_err(|error| ScenarioError(format!("can't read the scenario {file}: {error}")))?;
        Self::parse(&text, overrides).map_err(|problem| ScenarioError(format!("{file}: {problem}")))
    }

    /// With every override and default written out.
    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a scenario is plain data")
    }

    pub fn parse(text: &str, overrides: &Overrides) -> Result<Self, ScenarioError> {
        let table: Table = text.parse().map_err(|error: toml::de::Error| {
            let before = text.get(..error.span().map_or(0, |span| span.start)).unwrap_or_default();
            ScenarioError(format!("line {}: {}", before.split('\n').count(), one_line(error.message())))
        })?;
        let mut document = Value::Table(table);
        for set in &overrides.sets {
            apply(&mut document, set).map_err(|problem| ScenarioError(format!("--set {set}: {problem}")))?;
        }
        let mut scenario: Self = serde_path_to_error::deserialize(document).map_err(|error| {
            let problem = one_line(error.inner().message());
            ScenarioError(match error.path().iter().len() {
                0 => problem,
                _ => format!("{}: {problem}", error.path()),
            })
        })?;
        scenario.seed = overrides.seed.unwrap_or(scenario.seed);
        if overrides.calm {
            scenario.churn = None;
            scenario.faults.clear();
        }
        scenario.check()?;
        scenario.stand_in().map_err(ScenarioError)?;
        Ok(scenario)
    }
}

/// In the words of someone who writes TOML, not Rust.
pub(super) fn one_line(message: &str) -> String {
    let words = message.split_whitespace().collect::<Vec<_>>().join(" ");
    words
        .replace("field", "key")
        .replace("variant", "value")
        .replace("usize", "a whole number")
        .replace("f64", "a number")
}

fn apply(document: &mut Value, set: &str) -> Result<(), String> {
    let (key, value) = set.split_once('=').ok_or("write it as KEY=VALUE, such as swarm.nodes=50")?;
    let mut place = document;
    for name in key.trim().split('.') {
        place = match place {
            Value::Table(table) => table.entry(name).or_insert_with(|| Table::new().into()),
            Value::Array(list) => {
                let length = list.len();
                let item = name.parse().ok().and_then(|index: usize| list.get_mut(index));
                item.ok_or_else(|| format!("`{name}` is not a place in a list of {length}; count from 0"))?
            }
            _ => return Err(format!("what comes before `{name}` is not a table")),
        };
    }
    // A shell eats the quotes around a string, so whatever is not TOML is taken as one.
    *place = value.trim().parse().unwrap_or_else(|_| value.into());
    Ok(())
}
