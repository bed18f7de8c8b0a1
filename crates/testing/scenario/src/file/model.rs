use hivemesh_history::Setup;
use hivemesh_model::ModelSpec;
use hivemesh_model::stand_in::hollow;
use hivemesh_run::{choose_architecture, model_from_table};
use toml::{Table, Value};

use super::load::one_line;
use super::{Fault, FaultKind, Scenario};

/// Without `model.vocab` the lab trains on bytes, whatever a preset's own vocabulary.
const VOCAB: usize = 256;

impl Scenario {
    /// The scenario must have passed [`Scenario::check`].
    pub fn model_spec(&self) -> ModelSpec {
        self.resolve_model().expect("a checked scenario has a valid model")
    }

    pub fn is_hollow(&self) -> bool {
        self.model.get("hollow") == Some(&true.into())
    }

    /// The setup of the record, for a run of this scenario on one machine.
    pub fn setup(&self, trainers: usize) -> Setup {
        Setup {
            name: self.name.clone(),
            seed: self.seed,
            train_s: self.train_s,
            target_bpb: self.target_bpb,
            spec: self.model_spec(),
            expert_share: self.record.expert_share,
            trainers,
            slices: 1,
            stands_for: self.stands_for,
            hollow: self.is_hollow(),
            slowdown: self.swarm.slowdown,
            cores_per_node: self.swarm.cores_per_node,
        }
    }

    pub(super) fn resolve_model(&self) -> Result<ModelSpec, String> {
        let mut overrides = self.model.clone();
        overrides.entry("preset").or_insert("tiny".into());
        if overrides.remove("hollow").is_some_and(|hollow| !hollow.is_bool()) {
            return Err("model.hollow must be true or false".into());
        }
        let has_tokenizer =
            overrides.remove("ballast").is_some() || self.is_hollow() || overrides.contains_key("vocab");
        let expert_params = take_count(&mut overrides, "expert_params")?;
        let crowd = |fault: &Fault| if let FaultKind::Crowd { nodes } = fault.kind { nodes } else { 0 };
        let members = self.faults.iter().map(crowd).fold(self.swarm.nodes, usize::saturating_add);
        choose_architecture(&mut overrides, has_tokenizer, members);

        let mut spec = model_from_table(overrides).map_err(|error| format!("model: {}", one_line(&error)))?;
        if let Some(params) = expert_params {
            spec = spec.with_expert_params(params);
        }
        if !self.model.contains_key("seed") {
            spec.seed = self.seed;
        }
        spec.skew = self.traffic.skew.or(spec.skew);
        if !has_tokenizer {
            spec.vocab = VOCAB;
        }
        spec.validate().map_err(|error| error.to_string())?;
        if self.is_hollow() {
            hollow::check(&spec).map_err(|problem| format!("with model.hollow, {problem}"))?;
        }
        match spec.dense_params {
            Some(_) => Err("the lab trains the built-in model; remove model.dense_params".into()),
            None => Ok(spec),
        }
    }
}

fn take_count(table: &mut Table, key: &str) -> Result<Option<usize>, String> {
    let count = |value: Value| value.try_into().map_err(|_| format!("model.{key} must be a whole number"));
    table.remove(key).map(count).transpose()
}
