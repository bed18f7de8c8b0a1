//! The signed scores from which the curve is drawn. No clock and no I/O.
//!
//! Time is cut into intervals, and each interval's scorers are the members nearest to its key. Sets of scores merge
//! in any order, so they can spread by gossip, and a point is the median of its scores, so one liar can't move it.

mod ahead;

use std::collections::BTreeMap;

use hivemesh_dht::Key;
use hivemesh_ids::PeerId;
use hivemesh_net::{Certificate, Identity, Signature, verify};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::divergence::{DIVERGED_READINGS, Reading, best, best_until_s};
use super::{Figures, Point};

const DOMAIN: &str = "hivemesh score";

pub const SCORERS: usize = 7;
/// A scorer gives this for a loss that is higher, or not a number. A model that guesses has under 32 bits a token.
pub const LOSS_BITS_MAX: f32 = 999.0;
/// The fewest scores whose median withstands one lie.
const QUORUM: usize = 3;
/// A loss stops a run only on the word of so many, if more than that score. Then one of them can't keep it going either.
const WITNESSES_AMONG_MANY: usize = 3;
/// About one for every three pixels of the page's plot. Older ones are thinned evenly.
pub const INTERVALS_MAX: usize = 256;
/// These newest ones are never thinned.
const RECENT_INTERVALS: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeldOutLoss {
    pub bits_per_token: f32,
    pub bits_per_byte: f32,
}

/// What else the scorer knew.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Details {
    /// [`OrderSet::baseline`](hivemesh_run::OrderSet::baseline), as the score began.
    pub baseline: u64,
    /// Whether nearly all experts were in reach.
    pub is_whole: bool,
    pub figures: Figures,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Score {
    /// Unix time, divided by the run file's `every_s`.
    pub interval: u64,
    pub tokens: u64,
    /// `None` from a member that doesn't train, or in a run without held-out text.
    pub loss: Option<HeldOutLoss>,
    /// `None` in a file of version 1.
    pub details: Option<Details>,
    /// The last rollback before the model that it is of. `None` in a file of version 3 or less.
    pub rollback: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedScore {
    score: Score,
    scorer: PeerId,
    /// Without it, one member could make up any number of scorers.
    certificate: Option<Certificate>,
    signature: Signature,
}

impl Score {
    pub fn sign(self, scorer: &Identity, certificate: Option<Certificate>) -> SignedScore {
        let signature = scorer.sign(DOMAIN, &self.message());
        SignedScore { score: self, scorer: scorer.id(), certificate, signature }
    }

    /// Without the later fields it is what earlier versions signed.
    fn message(&self) -> Vec<u8> {
        let figures = (self.interval, self.tokens, self.loss);
        let message = match &self.details {
            Some(details) => postcard::to_stdvec(&(figures, details)),
            None => postcard::to_stdvec(&figures),
        };
        let message = match self.rollback {
            Some(number) => message.and_then(|message| postcard::to_extend(&number, message)),
            None => message,
        };
        message.expect("a score is plain data")
    }

    /// The same, with the mean loss of the sources that are not `left_out`. A model rightly forgets the others. If it gives
    /// no such loss, it counts like a score with experts away.
    fn without_sources(&self, left_out: &[usize]) -> Self {
        let mut score = self.clone();
        if let Self { loss: Some(loss), details: Some(details), .. } = &mut score
            // Held-out text that is not told apart is taken for the first source's.
            && left_out.iter().any(|&source| source < details.figures.source_bits.len().max(1))
        {
            let sources = details.figures.source_bits.iter().enumerate();
            let kept = sources.filter_map(|(source, bits)| bits.filter(|_| !left_out.contains(&source)));
            match kept.clone().count() {
                0 => details.is_whole = false,
                count => {
                    let bits = kept.sum::<f32>() / count as f32;
                    loss.bits_per_byte = (loss.bits_per_byte * bits / loss.bits_per_token).min(LOSS_BITS_MAX);
                    loss.bits_per_token = bits;
                }
            }
        }
        score
    }

    /// How far the run had come.
    fn place(&self) -> Place {
        (self.rollback, self.tokens)
    }

    fn is_sane(&self) -> bool {
        let mut numbers = self.loss.iter().flat_map(|loss| [loss.bits_per_token, loss.bits_per_byte]);
        numbers.all(is_sane) && self.details.as_ref().is_none_or(|details| details.figures.is_sane())
    }
}

/// Reads a file of an earlier version.
pub fn upgrade(version: u16, body: &[u8]) -> Option<Vec<SignedScore>> {
    if version == 1 { read_earlier(body, |()| None) } else { read_earlier(body, |details| details) }
}

fn read_earlier<T: DeserializeOwned>(
    body: &[u8],
    details: fn(T) -> Option<Details>,
) -> Option<Vec<SignedScore>> {
    let upgrade = |((interval, tokens, loss, rest), scorer, certificate, signature)| SignedScore {
        score: Score { interval, tokens, loss, details: details(rest), rollback: None },
        scorer,
        certificate,
        signature,
    };
    Some(postcard::from_bytes::<Vec<_>>(body).ok()?.into_iter().map(upgrade).collect())
}

/// Those of an interval's scores that are of the side which most of them name.
fn of_one_side<'a>(scores: impl Iterator<Item = &'a SignedScore> + Clone) -> Vec<&'a SignedScore> {
    let side = median(scores.clone().map(|signed| signed.score.rollback));
    scores.filter(|signed| Some(signed.score.rollback) == side).collect()
}

/// The nearest members to an interval are its scorers.
pub fn distance(interval: u64, peer: PeerId) -> u64 {
    Key::of(&[DOMAIN.as_bytes(), &interval.to_be_bytes()].concat()).distance(peer)
}

/// The latest interval after `known` that these scores show to have come, by the word of two members or of this one.
pub fn latest_shown(
    scores: &[SignedScore],
    own: PeerId,
    known: u64,
    is_member: impl Fn(PeerId, Option<&Certificate>) -> bool,
) -> Option<u64> {
    let is_genuine = |SignedScore { score, scorer, certificate, signature }: &&SignedScore| {
        verify(*scorer, DOMAIN, &score.message(), signature) && is_member(*scorer, certificate.as_ref())
    };
    let latest_but = |left_out: Option<PeerId>| {
        let later =
            scores.iter().filter(|signed| signed.score.interval > known && Some(signed.scorer) != left_out);
        later.max_by_key(|signed| signed.score.interval).filter(is_genuine)
    };
    let first = latest_but(None)?;
    Some(if first.scorer == own { first } else { latest_but(Some(first.scorer))? }.score.interval)
}

/// The last rollback, and the count.
type Place = (Option<u64>, u64);

/// By interval, and then by the scorer's distance from it.
type ByInterval = BTreeMap<u64, BTreeMap<u64, SignedScore>>;

#[derive(Default)]
pub struct Scores {
    by_interval: ByInterval,
    /// Those that [`Self::set_date`] has set aside.
    ahead: ByInterval,
    /// The member that holds them, if it scores.
    holder: Option<PeerId>,
}

impl Scores {
    pub fn held_by(member: PeerId) -> Self {
        Self { holder: Some(member), ..Self::default() }
    }

    /// Whether the score is of an earlier time than it says, as when its scorer's clock is fast and too few others run to
    /// correct that. The holder had counted more an interval before, and its count has risen since. A holder that has no
    /// scores of its own, as a guest, goes by those who have lately scored.
    fn is_misdated(&self, score: &Score) -> bool {
        let earlier = self
            .by_interval
            .range(..=score.interval)
            .rev()
            .take(RECENT_INTERVALS)
            .flat_map(|(_, all)| all.values());
        let has_overtaken = |scorer: PeerId| {
            let mut own =
                earlier.clone().filter(|one| one.scorer == scorer && one.score.rollback == score.rollback);
            let (last, before) = own.next().zip(own.next())?;
            Some(score.tokens < before.score.tokens && before.score.tokens < last.score.tokens)
        };
        let by_another =
            || earlier.clone().take(SCORERS).any(|other| has_overtaken(other.scorer) == Some(true));
        self.holder.and_then(has_overtaken).unwrap_or_else(by_another)
    }

    /// Returns whether any was news. It stops at a forgery.
    pub fn merge(
        &mut self,
        scores: impl IntoIterator<Item = SignedScore>,
        this_interval: u64,
        is_member: impl Fn(PeerId, Option<&Certificate>) -> bool,
    ) -> bool {
        let mut news = false;
        for signed in scores {
            let SignedScore { score, scorer, certificate, signature } = &signed;
            let distance = distance(score.interval, *scorer);
            // A scorer whose clock was fast comes to the same interval again, and has then got further.
            let is_wanted =
                self.by_interval.get(&score.interval).is_none_or(|known| match known.get(&distance) {
                    Some(earlier) => earlier.score.place() < score.place() && self.was_passed(&earlier.score),
                    None => known.range(..distance).count() < SCORERS,
                });
            // The scorer's calendar may be a little ahead of ours.
            if !is_wanted || score.interval > this_interval + 1 || !score.is_sane() {
                continue;
            }
            if !verify(*scorer, DOMAIN, &score.message(), signature) {
                break;
            }
            if !is_member(*scorer, certificate.as_ref()) {
                continue;
            }
            let known = self.by_interval.entry(score.interval).or_default();
            known.insert(distance, signed);
            if known.len() > SCORERS {
                known.pop_last();
            }
            news = true;
        }
        while self.by_interval.len() > INTERVALS_MAX {
            self.thin();
        }
        news
    }

    /// Drops the interval that leaves the smallest gap in tokens, so that a long stop costs no history. Those without a
    /// quorum go first, so that one member's scores can't crowd out the rest. Those that keep a best snapshot stay.
    fn thin(&mut self) {
        let tokens =
            |scores: &BTreeMap<u64, SignedScore>| median(scores.values().map(|signed| signed.score.tokens));
        let older = self.by_interval.iter().take(self.by_interval.len() - RECENT_INTERVALS);
        let older = Vec::from_iter(older.filter_map(|(&interval, scores)| Some((interval, tokens(scores)?))));
        let worth = |three: &&[(u64, u64)]| {
            let gap_tokens = three[0].1.abs_diff(three[1].1).saturating_add(three[1].1.abs_diff(three[2].1));
            (self.by_interval[&three[1].0].len().min(QUORUM), gap_tokens, three[2].0 - three[0].0)
        };
        let dates = |readings: Vec<Reading>| {
            [best(readings.iter()).map(|best| best.point.unix_s), best_until_s(&readings)]
        };
        let readings = self.readings_for_best(1);
        let steadied = readings.clone().map(super::spikes::without_lucky_lows);
        let needed = [readings, steadied].map(|both| both.map(dates).concat()).concat();
        if let Some(three) =
            older.windows(3).filter(|three| !needed.contains(&Some(three[1].0))).min_by_key(worth)
        {
            self.by_interval.remove(&three[1].0);
        }
    }

    /// The last that another member has scored. The holder's own scores are ahead of all others if its clock is fast.
    pub fn last_interval(&self) -> u64 {
        let by_others = self.since(0).filter(|signed| Some(signed.scorer) != self.holder);
        by_others.last().map_or(0, |signed| signed.score.interval)
    }

    pub fn since(&self, interval: u64) -> impl Iterator<Item = &SignedScore> {
        self.by_interval.range(interval..).flat_map(|(_, scores)| scores.values())
    }

    /// Equal for sets that have the same scorers' scores since that interval.
    pub fn digest(&self, since: u64) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new();
        for SignedScore { score, scorer, .. } in self.since(since) {
            hasher
                .update(&score.interval.to_be_bytes())
                .update(&scorer.0)
                .update(&score.tokens.to_be_bytes());
        }
        let hash = hasher.finalize();
        std::array::from_fn(|byte| hash.as_bytes()[byte])
    }

    /// Oldest first. A swarm of fewer members than there should be scorers takes what scores it gets.
    pub fn points(&self, every_s: u64, members: usize) -> Vec<Point> {
        let losses = |scores: &BTreeMap<u64, SignedScore>| -> Vec<HeldOutLoss> {
            scores.values().filter_map(|signed| signed.score.loss).collect()
        };
        // A guest knows few members, however many there are.
        let was_full =
            self.by_interval.values().rev().take(RECENT_INTERVALS).any(|scores| scores.len() == SCORERS);
        let quorum = if members >= SCORERS || was_full { QUORUM } else { 1 };
        // A large swarm may yet have only a trainer or two.
        let loss_quorum =
            quorum.min(self.by_interval.values().map(|scores| losses(scores).len()).max().unwrap_or(0));
        let point = |(&interval, scores): (&u64, &BTreeMap<u64, SignedScore>)| {
            let mut scores =
                Vec::from_iter(of_one_side(scores.values()).into_iter().map(|signed| &signed.score));
            if scores.len() < QUORUM {
                scores.retain(|score| !self.is_misdated(score));
            }
            point_of(interval * every_s, &scores, loss_quorum).filter(|_| scores.len() >= quorum)
        };
        self.by_interval.iter().filter_map(point).collect()
    }

    /// The losses that no one other member can have made up, nor two where enough score, oldest first. None is further
    /// from the best than this member's own score. With `baseline`, only scores that have it count.
    /// `left_out` are the sources that are not trained on.
    pub fn readings(
        &self,
        every_s: u64,
        own: PeerId,
        baseline: Option<u64>,
        left_out: &[usize],
    ) -> Vec<Reading> {
        let has_many = |scores: &BTreeMap<u64, SignedScore>| {
            scores.values().filter(|signed| signed.score.loss.is_some()).count() > WITNESSES_AMONG_MANY
        };
        let are_many = self.by_interval.values().rev().take(DIVERGED_READINGS).any(has_many);
        let witnesses = if are_many { WITNESSES_AMONG_MANY } else { 2 };
        self.readings_by(every_s, witnesses, Some(own), baseline, left_out)
    }

    /// Those that two members have scored, and all. Neither depends on who asks, or on who else has trained.
    pub fn readings_for_best(&self, every_s: u64) -> [Vec<Reading>; 2] {
        [2, 1].map(|witnesses| self.readings_by(every_s, witnesses, None, None, &[]))
    }

    /// The same, with no lucky reading left to pin the best.
    pub fn steadied_for_best(&self, every_s: u64) -> [Vec<Reading>; 2] {
        self.readings_for_best(every_s).map(super::spikes::without_lucky_lows)
    }

    /// Each bound rests on so many `witnesses`, unless `own` has scored alone.
    fn readings_by(
        &self,
        every_s: u64,
        witnesses: usize,
        own: Option<PeerId>,
        baseline: Option<u64>,
        left_out: &[usize],
    ) -> Vec<Reading> {
        let counts = |signed: &&SignedScore| {
            let Score { loss, details, .. } = &signed.score;
            loss.is_some() && (baseline.is_none() || details.as_ref().map(|one| one.baseline) == baseline)
        };
        let reading = |(&interval, all): (&u64, &BTreeMap<u64, SignedScore>)| {
            let signed = of_one_side(all.values().filter(counts));
            let own = signed.iter().position(|signed| Some(signed.scorer) == own);
            let witnesses = if own.is_some() && signed.len() == 1 { 1 } else { witnesses };
            let scores = Vec::from_iter(signed.iter().map(|signed| signed.score.without_sources(left_out)));
            let point = point_of(interval * every_s, &Vec::from_iter(&scores), 1)?;
            let mut bits = Vec::from_iter(scores.iter().filter_map(|score| Some(score.loss?.bits_per_token)));
            let own = own.map(|at| bits[at]);
            bits.sort_by(f32::total_cmp);
            // The lower median, or lower still.
            let low = bits.len().checked_sub(witnesses)?.min((bits.len() - 1) / 2);
            let is_whole = scores.iter().map(|score| score.details.as_ref().is_some_and(|one| one.is_whole));
            Some(Reading {
                point,
                at_least: own.into_iter().fold(bits[low], f32::min),
                at_most: own.into_iter().fold(bits[bits.len() - 1 - low], f32::max),
                is_whole: median(is_whole)?,
                training_bits: median(
                    scores.iter().filter_map(|score| score.details.as_ref()?.figures.training_bits),
                ),
            })
        };
        self.by_interval.iter().filter_map(reading).collect()
    }

    /// `None` for an interval that an earlier release scored.
    pub fn figures(&self, interval: u64) -> Option<Figures> {
        let figures = Vec::from_iter(self.details(interval).map(|details| &details.figures));
        Some(Figures { follows_a_break: self.follows_a_break(interval), ..Figures::median_of(&figures)? })
    }

    fn details(&self, interval: u64) -> impl Iterator<Item = &Details> {
        let scores = self.by_interval.get(&interval).into_iter().flat_map(BTreeMap::values);
        scores.flat_map(|signed| &signed.score.details)
    }

    /// Whether an order such as `pause` came since the interval before, or nobody scored that. A gap that thinning may have
    /// left is no sign of a break.
    fn follows_a_break(&self, interval: u64) -> bool {
        let Some((&before, _)) = self.by_interval.range(..interval).next_back() else { return false };
        let baseline = |interval| median(self.details(interval).map(|details| details.baseline));
        let may_be_thinned = self.by_interval.len() >= INTERVALS_MAX
            && self.by_interval.range(before..).nth(RECENT_INTERVALS).is_some();
        baseline(before) != baseline(interval) || (before + 1 < interval && !may_be_thinned)
    }

    /// The last point whose count no one other member can have raised. In a small swarm one score makes a point.
    pub fn last_sure_point(&self, every_s: u64, members: usize, own: PeerId) -> Option<Point> {
        self.points(every_s, members).into_iter().rfind(|point| {
            let mut scores = of_one_side(self.by_interval[&(point.unix_s / every_s)].values());
            if scores.len() < QUORUM {
                scores.retain(|signed| !self.is_misdated(&signed.score));
            }
            scores.len() > 1 || scores.iter().any(|signed| signed.scorer == own)
        })
    }
}

/// Of a loss or a rate.
pub fn is_sane(number: f32) -> bool {
    (0.0..1e6).contains(&number)
}

/// It has a loss only if `loss_quorum` of the scores have one.
fn point_of(unix_s: u64, scores: &[&Score], loss_quorum: usize) -> Option<Point> {
    let losses = Vec::from_iter(scores.iter().filter_map(|score| score.loss));
    let losses = if losses.len() >= loss_quorum { &losses[..] } else { &[] };
    Some(Point {
        unix_s,
        tokens: median(scores.iter().map(|score| score.tokens))?,
        bits_per_token: median(losses.iter().map(|loss| loss.bits_per_token)),
        bits_per_byte: median(losses.iter().map(|loss| loss.bits_per_byte)),
        scorers: losses.len(),
        rollback: scores.first()?.rollback,
    })
}

/// Of two in the middle, the lower.
pub fn median<T: PartialOrd + Copy>(values: impl IntoIterator<Item = T>) -> Option<T> {
    let mut values: Vec<T> = values.into_iter().collect();
    values.sort_by(|a, b| a.partial_cmp(b).expect("scores are checked for NaN as they come"));
    values.get(values.len().checked_sub(1)? / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: u64 = 100_000;

    fn score(scorer: u8, interval: u64, tokens: u64, bits: f32) -> SignedScore {
        let loss = Some(HeldOutLoss { bits_per_token: bits, bits_per_byte: bits });
        Score { interval, tokens, loss, details: None, rollback: None }
            .sign(&Identity::from_seed([scorer; 32]), None)
    }

    #[test]
    fn one_member_can_neither_move_a_point_nor_add_one() {
        let mut scores = Scores::default();
        scores.merge([score(1, 5, 100, 2.0), score(2, 5, 100, 2.0)], NOW, |_, _| true);
        let lies = [(5, f32::NAN), (5, 0.1), (5, 0.2), (6, 0.1), (u64::MAX, 0.1)];
        scores.merge(lies.map(|(interval, bits)| score(3, interval, u64::MAX, bits)), NOW, |_, _| true);
        let forged = SignedScore { scorer: PeerId([4; 32]), ..score(3, 5, u64::MAX, 0.1) };
        assert!(!scores.merge([forged], NOW, |_, _| true));
        scores.merge((1000..2000).map(|interval| score(3, interval, 0, 0.1)), NOW, |_, _| true);
        let honest = Point {
            unix_s: 50,
            tokens: 100,
            bits_per_token: Some(2.0),
            bits_per_byte: Some(2.0),
            scorers: 3,
            rollback: None,
        };
        assert_eq!(scores.points(10, 100), [honest]);
    }

    /// The second scorer's clock is six intervals fast. A liar can pose as the first, so its word sets no floor.
    #[test]
    fn a_fast_clock_in_a_swarm_of_two_takes_no_point_off_a_guests_curve() {
        let guest = PeerId([9; 32]);
        let mut scores = Scores::held_by(guest);
        scores.merge((1..=12).map(|interval| score(1, interval, 100 * interval, 2.0)), NOW, |_, _| true);
        scores.merge((1..=7).map(|interval| score(2, interval + 6, 100 * interval, 2.0)), NOW, |_, _| true);
        let counts = Vec::from_iter(scores.points(10, 2).iter().map(|point| point.tokens));
        assert_eq!(counts, Vec::from_iter((1..=12).map(|interval| 100 * interval)));
        assert_eq!(scores.last_sure_point(10, 2, guest), None);
    }

    #[test]
    fn one_members_score_sets_no_floor_under_a_small_swarms_count() {
        let (mut scores, own) = (Scores::default(), Identity::from_seed([1; 32]).id());
        let mut floor_after = |score| {
            scores.merge([score], NOW, |_, _| true);
            scores.last_sure_point(10, 4, own).map(|point| point.tokens)
        };
        assert_eq!(floor_after(score(3, 4, u64::MAX, 2.0)), None);
        assert_eq!(floor_after(score(1, 5, 100, 2.0)), Some(100));
        assert_eq!(floor_after(score(3, 6, u64::MAX, 2.0)), Some(100));
        assert_eq!(floor_after(score(2, 6, 200, 2.0)), Some(200));
    }

    #[test]
    fn a_score_that_version_1_signed_still_counts() {
        let (scorer, figures) = (Identity::from_seed([1; 32]), (5u64, 100u64, Some((2.0f32, 0.5f32))));
        let signature = scorer.sign(DOMAIN, &postcard::to_stdvec(&figures).unwrap());
        let body =
            postcard::to_stdvec(&vec![(figures, scorer.id(), None::<Certificate>, signature)]).unwrap();
        let mut scores = Scores::default();
        scores.merge(upgrade(1, &body).unwrap(), NOW, |_, _| true);
        assert_eq!(scores.points(10, 1)[0].bits_per_byte, Some(0.5));
    }

    #[test]
    fn a_score_that_version_3_signed_still_counts() {
        let (scorer, figures) = (Identity::from_seed([1; 32]), (5u64, 100u64, Some((2.0f32, 0.5f32))));
        let signature = scorer.sign(DOMAIN, &postcard::to_stdvec(&(figures, Details::default())).unwrap());
        let stored = ((figures, Some(Details::default())), scorer.id(), None::<Certificate>, signature);
        let mut scores = Scores::default();
        scores.merge(upgrade(3, &postcard::to_stdvec(&vec![stored]).unwrap()).unwrap(), NOW, |_, _| true);
        assert_eq!(scores.points(10, 1)[0].bits_per_byte, Some(0.5));
    }

    #[test]
    fn a_member_cannot_make_up_scorers() {
        let member = Identity::from_seed([1; 32]).id();
        let mut scores = Scores::default();
        scores.merge((1..20).map(|key| score(key, 5, 100, 0.1)), NOW, |id, _| id == member);
        assert_eq!(Vec::from_iter(scores.since(0).map(|signed| signed.scorer)), [member]);
    }

    /// Nothing tells one person's keys from three members. See `journal/bugs/count-of-tokens.md`.
    #[test]
    #[should_panic(expected = "one person has set the count")]
    fn known_bug_one_persons_keys_make_no_point_on_an_open_runs_curve() {
        let (mut scores, is_member) = (Scores::default(), |_, _: Option<&_>| true);
        scores.merge((1..=7).map(|member| score(member, 5, 100, 2.0)), NOW, is_member);
        scores.merge((101..=103).map(|key| score(key, 6, u64::MAX, 0.1)), NOW, is_member);
        let floor = scores.last_sure_point(10, 100, PeerId([0; 32])).map(|point| point.tokens);
        assert_eq!(floor, Some(100), "one person has set the count");
    }

    #[test]
    fn scores_that_are_dated_ahead_give_way_to_the_present_unless_that_was_wrong() {
        let curve_after = |dates: &[u64], present_tokens| {
            let mut scores = Scores::default();
            for (interval, tokens) in [(900, 100), (901, 200), (5, present_tokens)] {
                scores.merge([1, 2].map(|scorer| score(scorer, interval, tokens, 2.0)), NOW, |_, _| true);
            }
            scores.merge([score(3, 6, u64::MAX, 2.0)], NOW, |_, _| true);
            dates.iter().for_each(|&date| scores.set_date(date));
            let points = scores.points(1, 2).into_iter().map(|point| point.unix_s);
            (Vec::from_iter(points.filter(|&unix_s| unix_s != 6)), scores.to_store().len())
        };
        assert_eq!(curve_after(&[6], 300), (vec![5], 7));
        assert_eq!(curve_after(&[6, 898, 950], 300), (vec![5], 3));
        assert_eq!(curve_after(&[6, 950], 300), (vec![5, 900, 901], 7), "the clock had gone back");
        assert_eq!(curve_after(&[6], 50), (vec![5, 900, 901], 7), "this clock is slow");
    }

    #[test]
    fn scores_that_were_dated_ahead_hide_no_point_once_their_date_has_passed_but_lost_steps_do() {
        let counts = |late: [u64; 4]| {
            let mut scores = Scores::default();
            for (interval, tokens) in (1..).zip([1000, 1100, 1200, 1300].into_iter().chain(late)) {
                scores.merge([1, 2].map(|scorer| score(scorer, interval, tokens, 2.0)), NOW, |_, _| true);
            }
            scores.set_date(NOW);
            Vec::from_iter(scores.points(1, 2).iter().map(|point| point.tokens))[4..].to_vec()
        };
        assert_eq!(counts([100, 200, 1600, 1700]), [1600, 1700]);
        assert_eq!(counts([1150, 1250, 1350, 1450]), [1150, 1250, 1350, 1450]);
        assert_eq!(counts([100, 200, 300, 400]), [100, 200, 300, 400]);
    }

    #[test]
    fn a_scorer_can_replace_only_a_score_that_the_run_had_passed_before_its_date() {
        let mut scores = Scores::default();
        for (interval, tokens) in [(1, 1000), (2, 1100), (3, 100)] {
            scores.merge([1, 2].map(|scorer| score(scorer, interval, tokens, 2.0)), NOW, |_, _| true);
        }
        let is_taken = |interval| scores.merge([score(1, interval, 1200, 9.0)], NOW, |_, _| true);
        assert_eq!([1, 2, 3].map(is_taken), [false, false, true]);
    }

    #[test]
    fn the_nearest_scorers_are_kept_in_whatever_order_they_came() {
        let all: Vec<_> = (0..20).map(|scorer| score(scorer, 5, 100, 2.0)).collect();
        let (mut one, mut other) = (Scores::default(), Scores::default());
        one.merge(all.clone(), NOW, |_, _| true);
        other.merge(all.iter().rev().cloned(), NOW, |_, _| true);
        assert_eq!((one.since(0).count(), one.digest(0)), (SCORERS, other.digest(0)));
        assert!(!one.merge(all, NOW, |_, _| true));
        one.merge([score(1, 6, 200, 1.0)], NOW, |_, _| true);
        assert_eq!(one.points(1, 0).len(), 1, "full intervals show that the swarm is large");
    }

    #[test]
    fn a_long_history_is_thinned_evenly_and_keeps_both_ends() {
        let mut scores = Scores::default();
        (0..2000)
            .for_each(|interval| _ = scores.merge([score(1, interval, interval, 2.0)], NOW, |_, _| true));
        let kept: Vec<u64> = scores.points(1, 1).iter().map(|point| point.unix_s).collect();
        assert!(kept.len() == INTERVALS_MAX && kept[0] == 0 && kept.ends_with(&Vec::from_iter(1968..2000)));
        assert!(kept.windows(2).all(|pair| pair[1] - pair[0] <= 16));
    }
}
