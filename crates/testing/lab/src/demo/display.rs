//! What the demo shows: a story that scrolls, and on a terminal a live panel under it.

use std::collections::BTreeMap;

use console::{Color, StyledObject, style};
use hivemesh_ids::PartId;
use hivemesh_links::Host;
use hivemesh_scenario::{Action, Scenario};
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};

use super::chart::BrailleChart;
use crate::conductor::{Observer, RunView};

const CHART_COLUMNS: usize = 44;
const CHART_ROWS: usize = 8;
/// Bits per byte at the chart's edges. Knowing nothing costs 8.
const CHART_TOP: f64 = 9.0;
const CHART_BOTTOM: f64 = 1.8;
/// The chart shows the logarithm of what is left above this, or all but the first seconds would look flat.
const CHART_FLOOR: f64 = 1.5;
const CHART_SPAN: f64 = (CHART_TOP - CHART_FLOOR) / (CHART_BOTTOM - CHART_FLOOR);
const COLOURS: [u8; 8] = [39, 214, 78, 177, 220, 44, 211, 147];

pub struct DemoDisplay {
    panel: ProgressBar,
    began: bool,
    scores_told: usize,
    /// The experts of the host that was killed, until each is back.
    orphans: BTreeMap<PartId, Host>,
    killed_s: f64,
    tokens_by_then: f64,
}

impl DemoDisplay {
    pub fn new(scenario: &Scenario, text_bytes: usize) -> Self {
        let (nodes, experts) = (scenario.swarm.nodes, scenario.model_spec().experts());
        println!(
            "{}  (about two minutes)\n\
             {nodes} processes, joined by emulated home links, train one language model with\n\
             {experts} experts on {} KB of this project's own prose.\n",
            style("Hivemesh demo").bold(),
            text_bytes / 1000
        );
        let panel = ProgressBar::with_draw_target(None, ProgressDrawTarget::stdout());
        panel.set_style(ProgressStyle::with_template("{msg}").expect("the template is valid"));
        Self {
            panel,
            began: false,
            scores_told: 0,
            orphans: BTreeMap::new(),
            killed_s: 0.0,
            tokens_by_then: 0.0,
        }
    }

    fn tell(&self, now_s: f64, text: impl std::fmt::Display) {
        self.panel.suspend(|| println!("{}  {text}", style(format!("{now_s:4.0} s")).dim()));
    }

    fn tell_returns(&mut self, now_s: f64, run: RunView<'_>) {
        let spec = &run.lab.record.setup().spec;
        for (part, lost) in self.orphans.clone() {
            let Some(owner) = run.owner(part).filter(|&owner| owner != lost) else { continue };
            let (name, owner) = (spec.part_name(part), node(owner));
            let restored_steps = run.view.lock().owned_from(part).map_or(0, |version| version.step);
            match restored_steps {
                0 => self
                    .tell(now_s, format!("expert {name} had never been saved, and starts afresh on {owner}")),
                steps => self.tell(
                    now_s,
                    format!("expert {name} is back on {owner}, with its {steps} saved steps of learning"),
                ),
            }
            self.orphans.remove(&part);
            if self.orphans.is_empty() {
                let news = format!(
                    "All are back after {:.0} s. Meanwhile {:.0} more tokens were learned.",
                    now_s - self.killed_s,
                    run.view.lock().useful_tokens() - self.tokens_by_then
                );
                self.tell(now_s, style(news).green());
            }
        }
    }

    fn draw(&self, run: RunView<'_>) -> String {
        let (setup, observed) = (run.lab.record.setup(), run.lab.observed.lock());
        let mut chart = BrailleChart::new(CHART_COLUMNS, CHART_ROWS);
        let place = |&(t, loss): &(f64, f64)| (t / setup.train_s, height_of(loss));
        chart.draw(&observed.scores.iter().map(place).collect::<Vec<_>>());

        let cell = |expert| match run.owner(PartId(expert)) {
            Some(owner) if observed.processes[owner.index()].running => coloured(owner.0, owner).to_string(),
            Some(_) => style("✗").red().bold().to_string(),
            None => style("·").dim().to_string(),
        };
        let layers = (0..setup.spec.expert_layers()).map(|layer| {
            let cells: Vec<_> = setup.spec.experts_in(layer).map(cell).collect();
            format!("{} {}", style(format!("layer {layer} ")).dim(), cells.join(" "))
        });
        let tokens = format!("{:.2} million tokens so far", run.view.lock().useful_tokens() / 1e6);
        let beside = layers.chain([String::new(), tokens]).chain(std::iter::repeat(String::new()));

        let loss = observed.scores.last().map_or("    ".into(), |(_, loss)| format!("{loss:.2}"));
        let mut lines = vec![String::new()];
        let title = format!("saved model's loss: {} bits per byte", style(loss).bold());
        lines.push(format!(
            "     {}  which node runs each expert",
            console::pad_str(&title, CHART_COLUMNS, console::Alignment::Left, None)
        ));
        for (row, (line, beside)) in chart.lines().zip(beside).enumerate() {
            let axis =
                style(format!("{:3.1} ┤", loss_at(1.0 - (row as f64 + 0.5) / CHART_ROWS as f64))).dim();
            lines.push(format!("{axis}{}  {beside}", style(line).cyan()));
        }
        let now_s = run.now_s().map(|now_s| now_s.min(setup.train_s));
        let done = (now_s.unwrap_or_default() / setup.train_s * CHART_COLUMNS as f64) as usize;
        let time =
            now_s.map_or("the swarm is forming".into(), |now_s| format!("{now_s:.0} of {} s", setup.train_s));
        let axis = format!(
            "{}{}{}",
            style("    └").dim(),
            "━".repeat(done),
            style("─".repeat(CHART_COLUMNS - done)).dim()
        );
        lines.push(format!("{axis}  {}", style(time).dim()));
        lines.join("\n")
    }
}

impl Observer for DemoDisplay {
    fn on_tick(&mut self, run: RunView<'_>) {
        self.panel.set_message(self.draw(run));
        let Some(now_s) = run.now_s() else { return };
        if !std::mem::replace(&mut self.began, true) {
            self.tell(0.0, "The experts are shared out. Training starts, from random weights.");
        }
        let score = run.lab.observed.lock().scores.get(self.scores_told).copied();
        if let Some((t, loss)) = score.filter(|_| self.panel.is_hidden()) {
            self.scores_told += 1;
            self.tell(t, format!("{loss:.2} bits per byte  {}", "#".repeat((loss.min(9.0) * 5.0) as usize)));
        }
        self.tell_returns(now_s, run);
    }

    fn on_actions(&mut self, actions: &[Action], run: RunView<'_>) {
        for action in actions {
            let &Action::Stop(host, ..) = action else { continue };
            let experts = (0..run.lab.record.setup().spec.experts()).map(PartId);
            self.orphans
                .extend(experts.filter(|&part| run.owner(part) == Some(host)).map(|part| (part, host)));
            self.tokens_by_then = run.view.lock().useful_tokens();
            self.killed_s = run.now_s().unwrap_or_default();
            let news = format!(
                "Killing node {}, the busiest, and wiping its disk. It ran {} experts.",
                host.0,
                self.orphans.len()
            );
            self.tell(self.killed_s, style(news).red().bold());
        }
    }

    fn warn(&mut self, warning: &str) {
        self.panel.suspend(|| eprintln!("warning: {warning}"));
    }
}

impl Drop for DemoDisplay {
    fn drop(&mut self) {
        if !self.panel.is_hidden() && !self.panel.message().is_empty() {
            self.panel.finish_and_clear();
            println!("{}", self.panel.message());
        }
    }
}

fn node(host: Host) -> StyledObject<String> {
    coloured(format!("node {}", host.0), host)
}

fn coloured<T>(text: T, host: Host) -> StyledObject<T> {
    style(text).fg(Color::Color256(COLOURS[host.index() % COLOURS.len()]))
}

/// From 0 at the chart's bottom to 1 at its top.
fn height_of(loss: f64) -> f64 {
    ((loss.max(CHART_BOTTOM) - CHART_FLOOR) / (CHART_BOTTOM - CHART_FLOOR)).log(CHART_SPAN)
}

fn loss_at(height: f64) -> f64 {
    CHART_FLOOR + (CHART_BOTTOM - CHART_FLOOR) * CHART_SPAN.powf(height)
}
