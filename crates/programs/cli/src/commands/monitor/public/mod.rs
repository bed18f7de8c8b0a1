//! `monitor --html`: one static page about the run, for anybody to read.
//!
//! It has no script and loads nothing. It is made from what `Page` holds, which has no address, invite or run's id.

mod charts;

use std::fmt::{self, Display, Formatter};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use hivemesh_corpus::{Attachment, Manifest};
use hivemesh_model::ModelSpec;
use hivemesh_node::{Guest, Progress};
use hivemesh_run::{OrderSet, RunFile, plain_text};

use super::Survey;
use crate::commands::export::contributors::{self, Contributor};
use crate::words::{count, duration, plural};
use crate::{files, guest, organiser_folder};
use charts::{Cell, Curve, Map};

const FILE: &str = "index.html";
/// It tells a page that may be replaced from somebody's own.
const GENERATOR: &str = r#"<meta name="generator" content="hivemesh monitor">"#;
/// The rest are behind a click.
const CONTRIBUTORS_SHOWN: usize = 20;
/// Of the id of a member that has no name.
const ID_LETTERS: usize = 8;

pub struct PublicPage {
    path: PathBuf,
    page: Page,
    /// The list of the model that the run began from, once it has been fetched.
    earlier_contributors: Option<Vec<u8>>,
}

/// Each figure stays until a newer one comes.
struct Page {
    name: String,
    purpose: String,
    model: ModelSpec,
    refresh_s: u64,
    as_of: String,
    progress: Progress,
    is_paused: bool,
    is_cut_off: bool,
    members: Option<u32>,
    /// For each part. Empty until the councils have answered.
    cells: Vec<Cell>,
    contributors: Vec<Contributor>,
}

/// Fails unless the page would replace nothing but an earlier one, and could be published with its folder.
pub fn check_folder(dir: &Path) -> Result<()> {
    let is_secret = |entry: &walkdir::DirEntry| {
        [organiser_folder::KEY, organiser_folder::INVITE, "node.key"]
            .iter()
            .any(|name| entry.file_name() == *name)
    };
    if let Some(secret) = walkdir::WalkDir::new(dir).into_iter().flatten().find(is_secret) {
        bail!("{} must not be published; give --html a folder of its own", secret.path().display());
    }
    std::fs::create_dir_all(dir).map_err(|error| files::unwritable(dir, error))?;
    match std::fs::read_to_string(dir.join(FILE)) {
        Ok(old) if old.contains(GENERATOR) => Ok(()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        _ => bail!("{} is not a monitor's page; give --html another folder", dir.join(FILE).display()),
    }
}

impl PublicPage {
    pub fn new(dir: &Path, run: &RunFile, refresh_s: u64) -> Self {
        let earlier_contributors = run.import.is_none().then(Vec::new);
        Self { path: dir.join(FILE), page: Page::new(run, refresh_s), earlier_contributors }
    }

    /// `progress` is `None` if no member answered.
    pub async fn update(
        &mut self,
        guest: &Guest,
        progress: Option<&Progress>,
        survey: Option<&Survey>,
    ) -> Result<()> {
        self.page.is_cut_off = progress.is_none();
        match progress {
            Some(progress) => self.gather(guest, progress, survey).await?,
            // An earlier monitor's page says more than an empty one.
            None if self.page.as_of.is_empty() => return Ok(()),
            None => {}
        }
        check_folder(self.path.parent().unwrap_or(&self.path))?;
        files::replace_public(&self.path, self.page.to_string().as_bytes())
    }

    async fn gather(&mut self, guest: &Guest, progress: &Progress, survey: Option<&Survey>) -> Result<()> {
        let page = &mut self.page;
        page.as_of = chrono::Utc::now().format("%Y-%m-%d %H:%M UTC").to_string();
        (page.progress, page.is_paused) = (progress.clone(), guest.orders(OrderSet::paused));
        page.members = guest.history().into_iter().rev().find_map(|(_, figures)| Some(figures?.members));
        if let Some(survey) = survey {
            page.cells = Cell::all(survey, page.model.parts());
        }
        if self.earlier_contributors.is_none() {
            self.earlier_contributors = earlier_contributors(guest).await;
        }
        let ranked = guest.credit().await.ranked();
        if !ranked.is_empty() || page.contributors.is_empty() {
            let earlier = self.earlier_contributors.as_deref().unwrap_or_default();
            page.contributors = contributors::merge(earlier, ranked)?;
        }
        Ok(())
    }
}

async fn earlier_contributors(guest: &Guest) -> Option<Vec<u8>> {
    let digest = guest.manifest().or(guest.run.corpus().map(|corpus| corpus.manifest))?;
    let manifest = Manifest::decode(&guest::piece(guest, digest).await?).ok()?;
    manifest.attachment(Attachment::EarlierContributors, |digest| guest::piece(guest, digest)).await
}

impl Page {
    fn new(run: &RunFile, refresh_s: u64) -> Self {
        Self {
            name: run.name.clone(),
            purpose: run.purpose.clone().unwrap_or_default(),
            model: run.model.clone(),
            refresh_s,
            as_of: String::new(),
            progress: Progress::default(),
            is_paused: false,
            is_cut_off: false,
            members: None,
            cells: Vec::new(),
            contributors: Vec::new(),
        }
    }

    /// Why it isn't training, if it isn't.
    fn rest(&self) -> Option<&'static str> {
        let reasons = [
            (self.is_cut_off, "Out of reach"),
            (self.progress.has_ended, "Finished"),
            (self.progress.divergence.is_some(), "Stopped"),
            (self.is_paused, "Paused"),
            (
                !self.cells.is_empty() && self.cells.iter().all(|&cell| cell == Cell::Waiting),
                "Waiting for hosts",
            ),
        ];
        reasons.into_iter().find_map(|(holds, reason)| holds.then_some(reason))
    }

    fn tiles(&self, f: &mut Formatter) -> fmt::Result {
        let Progress { tokens, planned_tokens, tokens_per_s, remaining_s, .. } = self.progress;
        let figure = |number: Option<f64>| number.map_or("–".into(), count);
        let of_planned = planned_tokens.map(|planned| format!(" of {}", count(planned as f64)));
        let to_go = remaining_s.map(|left| format!("; about {} to go", duration(left)));
        let loss = self.progress.latest().and_then(|point| point.bits_per_byte);
        let tiles = [
            (
                "Trained on",
                figure(tokens.map(|done| done as f64)),
                format!("tokens{}", of_planned.unwrap_or_default()),
            ),
            match self.rest() {
                Some(reason) => ("Rate", reason.into(), String::new()),
                None => ("Rate", figure(tokens_per_s), format!("tokens/s{}", to_go.unwrap_or_default())),
            },
            ("Held-out loss", loss.map_or("–".into(), |bits| format!("{bits:.3}")), "bits a byte".into()),
            (
                "Members",
                self.members.map_or("–".into(), |members| members.to_string()),
                "online, when last scored".into(),
            ),
            (
                "Model",
                count(self.model.params() as f64),
                format!("parameters, in {} experts", self.model.experts()),
            ),
        ];
        writeln!(f, r#"<div class="tiles">"#)?;
        for (title, figure, unit) in tiles {
            writeln!(f, "<section><h2>{title}</h2><b>{figure}</b><small>{unit}</small></section>")?;
        }
        writeln!(f, "</div>")
    }

    fn credit(&self, f: &mut Formatter) -> fmt::Result {
        let table = |f: &mut Formatter, some: &[Contributor], first: usize| {
            writeln!(
                f,
                "<table><tr><th></th><th>Name</th><th>Tokens trained</th><th>Rows answered</th></tr>"
            )?;
            for (Contributor { id, account }, rank) in some.iter().zip(first..) {
                let short_id = String::from_iter(id.chars().take(ID_LETTERS));
                let name = Text(if account.name.is_empty() { &short_id } else { &account.name });
                let [tokens, rows] =
                    [account.tokens_trained, account.rows_answered].map(|sum| count(sum as f64));
                writeln!(
                    f,
                    "<tr><td>{rank}</td><td><bdi>{name}</bdi></td><td>{tokens}</td><td>{rows}</td></tr>"
                )?;
            }
            writeln!(f, "</table>")
        };
        if self.contributors.is_empty() {
            return writeln!(f, "<h2>Contributors</h2><p>Members have yet to count each other's work.</p>");
        }
        writeln!(f, "<h2>{}</h2>", plural(self.contributors.len(), "contributor"))?;
        let (shown, rest) = self.contributors.split_at(self.contributors.len().min(CONTRIBUTORS_SHOWN));
        table(f, shown, 1)?;
        if rest.is_empty() {
            return Ok(());
        }
        writeln!(f, "<details><summary>The other {}</summary>", rest.len())?;
        table(f, rest, 1 + shown.len())?;
        writeln!(f, "</details>")
    }
}

impl Display for Page {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { refresh_s, as_of, model, cells, .. } = self;
        let (name, purpose, style) = (Text(&self.name), Text(&self.purpose), include_str!("page.css"));
        writeln!(
            f,
            r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
{GENERATOR}
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<meta http-equiv="refresh" content="{refresh_s}">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{name}</title>
<style>
{style}</style>
<header><h1>{name}</h1><p>{purpose}</p></header>"#
        )?;
        self.tiles(f)?;
        writeln!(
            f,
            "<section><h2>Held-out loss, in bits a byte</h2>{}</section>",
            Curve(&self.progress.curve)
        )?;
        writeln!(f, "<section><h2>The experts</h2>{}</section>\n<section>", Map { model, cells })?;
        self.credit(f)?;
        writeln!(
            f,
            "</section>\n<footer>Volunteers train this model together, with Hivemesh. As of {as_of}.</footer>\n</html>"
        )
    }
}

/// Words that somebody chose, which must stay text.
struct Text<'a>(&'a str);

impl Display for Text<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        plain_text(self.0).chars().try_for_each(|letter| match letter {
            '&' => f.write_str("&amp;"),
            '<' => f.write_str("&lt;"),
            '>' => f.write_str("&gt;"),
            '"' => f.write_str("&quot;"),
            '\'' => f.write_str("&#39;"),
            _ => write!(f, "{letter}"),
        })
    }
}

#[cfg(test)]
mod tests {
    use hivemesh_node::{Account, Point};

    use super::*;

    fn page(words: &str, bits: &[f32]) -> Page {
        let run = RunFile { purpose: Some(words.into()), ..RunFile::new(words, ModelSpec::tiny()) };
        let account = |name: &str| Account { name: name.into(), tokens_trained: 1500, rows_answered: 7 };
        let contributor =
            |rank: usize| Contributor { id: words.into(), account: account([words, ""][rank % 2]) };
        let point = |(step, &bits): (u64, &f32)| Point {
            unix_s: step,
            tokens: 1000 * step,
            bits_per_token: Some(bits),
            bits_per_byte: Some(bits),
            scorers: 7,
            rollback: None,
        };
        let curve = (0..).zip(bits).map(point).collect();
        Page {
            progress: Progress { curve, tokens_per_s: Some(1234.0), ..Progress::default() },
            contributors: (0..30).map(contributor).collect(),
            cells: vec![Cell::Saved { step: 5, copies: 4 }; run.model.parts() as usize],
            ..Page::new(&run, 120)
        }
    }

    #[test]
    fn chosen_words_add_no_markup() {
        let marks =
            |words| page(words, &[3.0, 2.0]).to_string().replace(|letter| !"<>\"'".contains(letter), "");
        let words = "<b>'\"</title><script>alert(1)</script>&lt;\u{202e}";
        assert_eq!(marks(words), marks("plain"));
        let text = page(words, &[]).to_string();
        assert!(text.contains("&lt;/script&gt;&amp;lt;</bdi>") && !text.contains('\u{202e}'));
    }

    #[test]
    fn any_curve_is_drawn_with_finite_numbers() {
        for bits in [&[][..], &[2.0], &[2.0, 2.0], &[8.0, 999.0, 0.0], &[f32::NAN, 2.0, f32::INFINITY]] {
            let text = page("run", bits).to_string();
            let curve = &text[text.find("in bits a byte").unwrap()..];
            assert!(!curve.contains("NaN") && !curve.contains("inf"), "{bits:?}");
        }
    }

    #[test]
    fn a_run_at_rest_shows_no_rate() {
        assert!(page("run", &[]).to_string().contains("<b>1.2k</b>"));
        let paused = Page { is_paused: true, ..page("run", &[]) }.to_string();
        assert!(paused.contains("<b>Paused</b>") && !paused.contains("tokens/s"));
    }
}
