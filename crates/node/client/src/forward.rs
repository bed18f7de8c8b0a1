//! Forward calls: rows to experts, and pulls of shards.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use hivemesh_ids::{CallId, Fingerprint, PartId, PeerId, Version};
use hivemesh_model::{Quantized, Visit};
use hivemesh_protocol::calls::{
    BOOKMARKS_MAX, CERTIFICATES_MAX, CertificatesRefused, Forward, ForwardInput, ForwardItem, ForwardOutput,
    ForwardReply, OutputBody, Refusal,
};
use hivemesh_protocol::programs::ProgramForward;
use hivemesh_world::history::Op;

use crate::message::{Destination, GIVE_UP_AFTER, Message, Timing, ended};
use crate::owner_cache::{BLOCK_FOR, BLOCK_IMPOSTOR_FOR, OwnerCache};
use crate::pull::weights_of;
use crate::{Answer, Arrival, CallError, Client, Replies, Ticket, Visited};

/// One forward call, with what stays at the caller.
pub(crate) struct ForwardCall {
    pub item: ForwardItem,
    /// The weights that a pull's deltas would apply to.
    pub base: Option<Arc<Quantized>>,
    /// The size of the rows, or the expected size of a pull's answer.
    pub bytes: usize,
}

/// What the caller keeps of an item that it has sent.
struct SentItem {
    position: usize,
    id: CallId,
    part: PartId,
    /// Only of a visit to several experts. Their versions come with the answer.
    visited: Vec<Visited>,
    /// How many numbers the answer must have.
    len: usize,
    base: Option<Arc<Quantized>>,
}

/// With the versions and hashes of its parts after the first.
type CheckedAnswer = (Answer<Quantized>, Vec<(Version, Fingerprint)>);

impl SentItem {
    fn parts(&self) -> impl Iterator<Item = PartId> {
        [self.part].into_iter().chain(self.visited.iter().skip(1).map(|other| other.part))
    }
}

impl Client {
    /// Calls experts with their input rows. An answer that is overtaken before it is collected becomes `Outdated`.
    pub fn forward_quantized(&self, calls: Vec<(PartId, Quantized)>) -> Replies<Answer<Quantized>> {
        self.ordered_by_return(self.forward_streamed(calls))
    }

    /// Checks each answer's version again as it is handed over. Answers that are handed over together don't outdate
    /// one another.
    pub(crate) fn ordered_by_return<T>(&self, replies: Replies<Answer<T>>) -> Replies<Answer<T>> {
        let shared = self.shared.clone();
        replies.with_last_check(move |results| {
            let owners = shared.owners.lock();
            let answers = results.iter().flat_map(|(_, result)| result);
            let newest = answers.filter(|answer| answer.version >= owners.highest_seen(answer.ticket.part));
            let current: BTreeSet<PartId> = newest.map(|answer| answer.ticket.part).collect();
            for (_, result) in results {
                if result.as_ref().is_ok_and(|answer| !current.contains(&answer.ticket.part)) {
                    *result = Err(CallError::Outdated);
                }
            }
        })
    }

    /// [`Self::visit`], to each expert alone.
    pub fn forward_streamed(&self, calls: Vec<(PartId, Quantized)>) -> Replies<Answer<Quantized>> {
        self.visit(calls.into_iter().map(|(part, rows)| Visit::alone(part, rows)).collect())
    }

    /// For trainers, whose steps overlap. Each visit goes to its lowest expert's owner, and ends as its answer arrives.
    /// Versions rise in that order, however late the answers are collected.
    pub fn visit(&self, visits: Vec<Visit<Quantized>>) -> Replies<Answer<Quantized>> {
        let call =
            |visit: Visit<_>| ForwardCall { bytes: visit.wire_bytes(), item: visit.into(), base: None };
        self.forward_calls(visits.into_iter().map(call))
    }

    pub(crate) fn forward_calls(
        &self,
        calls: impl ExactSizeIterator<Item = ForwardCall>,
    ) -> Replies<Answer<Quantized>> {
        let (count, asked, now) = (calls.len(), self.asked(), self.world().now());
        let addressed = calls.map(|call| {
            let part = call.item.part;
            let owner = self.shared.owners.lock().owner_for(part, now, self.is_program);
            let to = owner.map_or(Destination::Unknown(part), |host| self.destination(part, host));
            (to, call.bytes, call)
        });
        let mut messages = self.messages(addressed);
        // In a step of many rounds the delay would freshen little, and it leaves near hosts no time to be late.
        if self.is_in_rounds && self.spec().rounds == 1 {
            self.delay_near_hosts(&mut messages);
        }
        self.send_all(asked, count, messages, Self::ask_forward)
    }

    fn ask_forward(
        self,
        message: Message<ForwardCall>,
        timing: Timing,
    ) -> impl Future<Output = Arrival<Answer<Quantized>>> {
        let parts = || message.calls.iter().flat_map(|(_, call)| call.item.parts());
        let first = self.take_numbers(parts().count());
        let ids = (first..).zip(parts()).map(|(number, part)| (part, self.call_id(number)));
        self.record_asks(Op::Forward, ids, timing);
        async move { self.send_forward(message, first, timing).await }
    }

    async fn send_forward(
        &self,
        Message { to, calls, bytes, .. }: Message<ForwardCall>,
        first_number: u64,
        timing: Timing,
    ) -> Arrival<Answer<Quantized>> {
        let deadline = timing.deadline();
        let rows = calls.iter().map(|(_, call)| call.item.input.rows().map(|rows| self.reply_bytes(rows)));
        let bytes = rows.sum::<Option<usize>>().unwrap_or(bytes);
        let mut number = first_number;
        let describe = |(position, ForwardCall { item, base, .. })| {
            let (id, part, len) = (self.call_id(number), item.part, self.output_len(&item));
            let mut visited = Vec::new();
            if let ForwardInput::Mixed(_, mix) = &item.input {
                let experts = mix.expert_rows(part, len / self.spec().expert_width);
                visited.extend(experts.map(|(part, rows)| Visited {
                    part,
                    version: Version::default(),
                    rows,
                }));
            }
            number += visited.len().max(1) as u64;
            (SentItem { position, id, part, visited, len, base }, item)
        };
        let (calls, items): (Vec<_>, Vec<_>) = calls.into_iter().map(describe).unzip();
        let mut sampled = self.shared.sampler.take(&items);
        // Rows that never leave take their fair rows with them. A later keepalive would say that the gate had passed
        // the host's experts over.
        let fair_rows = match to {
            Destination::Experts(host) => self.take_fair_rows(host),
            _ => Vec::new(),
        };
        let request = Forward { first_number, items, fair_rows, ..self.keepalive() };
        let reply = async {
            match to {
                Destination::Experts(host) | Destination::Shards(host) => {
                    // A host counts the demand in a message even if it refuses it.
                    let again =
                        self.retries_until.map(|_| Forward { fair_rows: Vec::new(), ..request.clone() });
                    let mut reply = self.exchange(host, request, bytes, deadline).await;
                    if let Some(again) = again
                        && self.pauses_to_retry(host, &reply, deadline).await
                    {
                        reply = self.exchange(host, again, bytes, deadline).await;
                    }
                    reply.map(|results| (host, false, results))
                }
                // Boxed because it is rare, and would make every call's task several times as large.
                Destination::Unknown(part) => {
                    Box::pin(self.find_owner_and_exchange(part, request, bytes, deadline)).await
                }
            }
        };
        let reply = async {
            let (host, challenged, results) = reply.await?;
            if self.is_program && !challenged {
                let parts = calls.iter().map(|call: &SentItem| call.part);
                let answered = parts
                    .zip(&results)
                    .filter_map(|(part, result)| Some((part, result.as_ref().ok()?.version)));
                Box::pin(self.prove_new_epochs(host, answered.collect(), deadline)).await;
            }
            Ok((host, challenged, results))
        };
        let reply = self.in_time(timing, reply).await;
        let mut reply = reply.map(|(host, challenged, results)| (host, challenged, results.into_iter()));

        // One lock covers checking and recording, so the history's order is the order of the checks.
        let mut owners = self.shared.owners.lock();
        let mut ends = Vec::with_capacity(calls.len());
        let finish = |(place, sent): (_, SentItem)| {
            let result =
                reply.as_mut().map_err(|error| error.clone()).and_then(|(host, challenged, results)| {
                    let result = results.next().unwrap_or(Err(Refusal::Invalid));
                    self.check_answer(&mut owners, (*host, *challenged), &sent, result)
                });
            if let Some((sampled, (answer, _))) =
                sampled.take_if(|sampled| sampled.place == place).zip(result.as_ref().ok())
            {
                sampled.finish(self, answer);
            }
            let mut shown = result.iter().flat_map(|(answer, others)| {
                [(answer.version, answer.weights)].into_iter().chain(others.iter().copied())
            });
            for (number, part) in (sent.id.number..).zip(sent.parts()) {
                ends.push(ended(
                    part,
                    Op::Forward,
                    self.call_id(number),
                    result.as_ref().err(),
                    shown.next(),
                ));
            }
            drop(shown);
            (sent.position, result.map(|(answer, _)| answer))
        };
        let arrival = calls.into_iter().enumerate().map(finish).collect();
        self.record_ends(&ends, timing);
        arrival
    }

    /// An answer counts only if every part in it is the host's, at a version that doesn't fall.
    fn check_answer(
        &self,
        owners: &mut OwnerCache,
        (host, challenged): (PeerId, bool),
        sent: &SentItem,
        result: Result<ForwardOutput, Refusal>,
    ) -> Result<CheckedAnswer, CallError> {
        let (&SentItem { id, part, len, .. }, now) = (sent, self.world().now());
        let ForwardOutput { version, weights, ticket, body } = result.inspect_err(|&refusal| {
            let is_moved = |other: &PartId| match refusal {
                Refusal::PartlyMoved(mask) => mask >> (other.0 - part.0) & 1 == 1,
                _ => refusal == Refusal::Moved,
            };
            sent.parts().filter(is_moved).for_each(|moved| owners.block(moved, host, now, BLOCK_FOR));
        })?;
        let (body, others) = match body {
            OutputBody::Sums(rows, others) => (OutputBody::Whole(rows), others),
            body => (body, Vec::new()),
        };
        let versions = || sent.parts().zip([version].into_iter().chain(others.iter().map(|other| other.0)));
        for (part, version) in versions() {
            if !owners.is_proven(part, host, version) {
                owners.block(part, host, now, if challenged { BLOCK_IMPOSTOR_FOR } else { BLOCK_FOR });
            }
        }
        let output = match body {
            _ if others.len() + 1 != sent.parts().count() => return Err(Refusal::Invalid.into()),
            OutputBody::Whole(rows) if self.spec().is_expert(part) => rows,
            body => weights_of(body, sent.base.as_deref(), len, weights)?,
        };
        versions().try_for_each(|(part, version)| owners.check_version(part, host, version))?;
        let visited =
            sent.visited.iter().zip(versions()).map(|(one, (_, version))| Visited { version, ..*one });
        let ticket = Ticket { part, id, version, host, number: ticket, len, visited: visited.collect() };
        Ok((Answer { output, version, weights, ticket }, others))
    }

    /// An owner that keeps a part through a rollback answers in a new epoch. A trainer drops such an answer, but a program would fail.
    async fn prove_new_epochs(&self, host: PeerId, mut answered: Vec<(PartId, Version)>, deadline: Instant) {
        {
            let owners = self.shared.owners.lock();
            answered.retain(|&(part, version)| {
                !owners.is_proven(part, host, version) && !owners.is_deposed(part, version)
            });
        }
        let parts = Vec::from_iter(BTreeSet::from_iter(answered.into_iter().map(|(part, _)| part)));
        let requests = parts
            .chunks(CERTIFICATES_MAX)
            .map(|some| Forward { certificates_wanted: some.to_vec(), ..self.keepalive() });
        let asked = Vec::from_iter(requests.map(|request| self.exchange(host, request, 0, deadline)));
        futures::future::join_all(asked).await;
    }

    /// Looks the part up and calls its likeliest owner. Returns that host, whether it was asked for
    /// its ownership certificate, and its results.
    async fn find_owner_and_exchange(
        &self,
        part: PartId,
        request: Forward,
        reply_bytes: usize,
        deadline: Instant,
    ) -> Result<(PeerId, bool, Vec<Result<ForwardOutput, Refusal>>), CallError> {
        let likeliest = self.find_owner(part, deadline).await?;
        let mut claim = self.past_impostors(part, likeliest, deadline).await?;
        let (challenged, results) = loop {
            let challenged = !self.shared.owners.lock().is_proven(part, claim.host, claim.epoch);
            let request = Forward {
                certificates_wanted: Vec::from_iter(challenged.then_some(part)),
                ..request.clone()
            };
            let is_unresponsive =
                self.shared.owners.lock().is_unresponsive(part, claim.host, self.world().now());
            let ask = async {
                match is_unresponsive {
                    true => self.hedge(claim.host, request, reply_bytes, deadline).await,
                    false => self.exchange(claim.host, request, reply_bytes, deadline).await,
                }
            };
            tokio::select! {
                biased;
                results = ask => break (challenged, results),
                successor = self.successor(part, claim, deadline) => claim = successor,
            }
        };
        // Only a proven owner is excused by being busy. An impostor could say so for ever.
        if challenged || !matches!(results, Err(CallError::Congested | CallError::Busy)) {
            self.shared.owners.lock().note_attempt(part, claim, results.is_ok(), self.world().now());
        }
        Ok((claim.host, challenged, results?))
    }

    /// A message without calls, whose reply has only the host's notice.
    pub(crate) fn keepalive(&self) -> Forward {
        Forward {
            client: self.id(),
            first_number: 0,
            fair_rows: Vec::new(),
            outcomes: None,
            pace: *self.shared.pace.lock(),
            swarm_tokens: self.shared.owners.lock().token_count(),
            reply_bits: self.bits.replies,
            items: Vec::new(),
            certificates_wanted: Vec::new(),
            bookmarks: Vec::new(),
        }
    }

    pub(crate) fn take_fair_rows(&self, host: PeerId) -> Vec<(u8, f32)> {
        if self.is_probe { Vec::new() } else { self.shared.owners.lock().take_fair_rows(host) }
    }

    /// Sends one message, and takes in what the reply says about its host.
    pub(crate) async fn exchange(
        &self,
        host: PeerId,
        mut request: Forward,
        reply_bytes: usize,
        deadline: Instant,
    ) -> Result<Vec<Result<ForwardOutput, Refusal>>, CallError> {
        let certificates_wanted = request.certificates_wanted.len();
        if certificates_wanted > 0 {
            request.bookmarks = self.shared.trust.lock().bookmarks();
            request.bookmarks.truncate(BOOKMARKS_MAX);
        }
        let is_pull =
            request.items.first().is_some_and(|item| matches!(item.input, ForwardInput::Pull { .. }));
        let Some(sent) = self.shared.throttle.admit(host, reply_bytes, self.world().now()) else {
            self.world().meter().count("refusals", "caller_throttle", 1);
            return Err(CallError::Busy);
        };
        let reply = if is_pull {
            self.call_pull(host, request, reply_bytes, deadline).await
        } else {
            self.shared.owners.lock().note_call(host, self.world().now());
            request.outcomes = self.shared.owners.lock().outcomes(host);
            match self.is_program && !self.is_probe {
                true => {
                    self.net().call_expecting(host, &ProgramForward(request), reply_bytes, deadline).await
                }
                false => self.net().call_expecting(host, &request, reply_bytes, deadline).await,
            }
        };
        let reply = reply.map_err(CallError::from);
        sent.ended(&reply, self.world().now(), || self.net().is_silent(host));
        let ForwardReply { results, notice } = reply.inspect_err(|error| {
            if !matches!(error, CallError::Congested | CallError::Busy) {
                self.shared.owners.lock().note_no_reply(host);
            }
        })?;
        let mut refused = Vec::new();
        for (part, version, certificate) in notice.certificates.iter().take(certificates_wanted) {
            if certificate.grants(&mut self.shared.trust.lock(), *part, host, *version) {
                self.shared.owners.lock().prove(*part, host, *version);
                self.keep_certificate(*part, *version, certificate);
            } else {
                refused.push(*part);
            }
        }
        if !refused.is_empty() {
            let (net, deadline) = (self.net().clone(), self.world().now() + GIVE_UP_AFTER);
            self.world().spawn(async move {
                let _the_next_caller_says_it_too =
                    net.call(host, &CertificatesRefused(refused), deadline).await;
            });
        }
        self.shared.owners.lock().note_notice(host, &notice);
        Ok(results)
    }

    /// How many numbers the answer to `item` must have.
    fn output_len(&self, item: &ForwardItem) -> usize {
        let width = self.spec().expert_width;
        item.input.rows().map_or_else(|| self.spec().shard_len(item.part), |rows| rows.rows(width) * width)
    }
}
