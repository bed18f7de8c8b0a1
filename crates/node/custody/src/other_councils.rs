//! News of the councils that a node doesn't serve, and so gets no polls from. Their signers put it under one key of the DHT.
//! If none of them runs, their witnesses say so there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::future::join_all;
use hivemesh_dht::{Dht, Key};
use hivemesh_ids::PartId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::codec::{decode, encode};
use crate::directory::Directory;
use crate::limits::{CALL_TIME, COUNCILS_MAX};
use crate::wire::Ping;

/// So the news of all councils fits in one record.
pub const LOST_NAMED_MAX: usize = 3;
/// A member goes on serving a council for this long after it was last short of room.
const LENT_FOR: Duration = Duration::from_secs(600);
/// The most writers that one reading asks to show that they sign.
const WRITERS_ASKED_MAX: usize = COUNCILS_MAX as usize;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CouncilNews {
    pub lost_count: u32,
    pub lost: Vec<PartId>,
    pub has_stopped: bool,
    /// Its members have long had no room for some of its parts.
    pub lacks_room: bool,
}

pub struct OtherCouncils {
    dht: Dht,
    news: Mutex<BTreeMap<u16, CouncilNews>>,
    served: Mutex<Served>,
}

/// How many councils this node serves.
#[derive(Default)]
struct Served {
    asked: Option<u16>,
    /// It serves more than it was asked to, for the sake of one that lacks room.
    lent: Option<(u16, Instant)>,
}

fn key() -> Key {
    Key::of(b"news of councils")
}

/// Whether none answers, of the newest signers that can be found.
async fn are_signers_away(directory: &Directory, council: u16) -> bool {
    let answers = async |signer| {
        directory.locate(signer, CALL_TIME).await;
        directory.call(signer, &Ping, CALL_TIME).await.is_ok()
    };
    let has_looked = directory.look_up(council).await;
    let signers = directory.signers(council, &[]);
    has_looked && !signers.is_empty() && !join_all(signers.into_iter().map(answers)).await.contains(&true)
}

impl OtherCouncils {
    pub fn new(dht: Dht) -> Self {
        Self { dht, news: Mutex::default(), served: Mutex::default() }
    }

    pub fn announce(&self, mut own: BTreeMap<u16, CouncilNews>) {
        own.retain(|_, news| *news != CouncilNews::default());
        self.dht.announce_one(key(), (!own.is_empty()).then(|| encode(&own).into()));
    }

    pub fn news(&self) -> BTreeMap<u16, CouncilNews> {
        self.news.lock().clone()
    }

    /// Takes the news of these councils from their own signers. If the DHT can't be read, the last news stands.
    pub async fn read(&self, directory: &Directory, councils: &[u16]) {
        let records = match councils {
            [] => Ok(Vec::new()),
            _ => self.dht.get(key(), directory.world().now() + CALL_TIME).await,
        };
        let mut said = Vec::new();
        let Ok(records) = records else { return };
        for record in records {
            let all = decode::<BTreeMap<u16, CouncilNews>>(&record.value).unwrap_or_default();
            let wanted = all.into_iter().filter(|(council, _)| councils.contains(council));
            said.extend(wanted.map(|(council, news)| (record.writer, council, news)));
        }
        let signs = |(writer, council, _): &(_, u16, _)| {
            directory.with_chain(*council, |chain| chain.signers().peers.contains(writer)) == Some(true)
        };
        let unknown = said.iter().filter(|one| !signs(one)).take(WRITERS_ASKED_MAX);
        join_all(unknown.map(|&(writer, council, _)| directory.ask_for_leader(writer, council, false))).await;
        // Others' word that a council has stopped is only a reason to call its signers.
        let doubted = said.iter().filter(|one| one.2.has_stopped && !signs(one)).map(|one| one.1);
        let doubted = BTreeSet::from_iter(doubted);
        said.retain(signs);
        for council in
            doubted.into_iter().filter(|&council| said.iter().all(|one| one.1 != council)).collect::<Vec<_>>()
        {
            if are_signers_away(directory, council).await {
                said.push((
                    directory.net.id(),
                    council,
                    CouncilNews { has_stopped: true, ..Default::default() },
                ));
            }
        }
        said.sort_by_key(|(.., news)| (news.has_stopped, news.lost_count));
        *self.news.lock() = said.into_iter().map(|(_, council, news)| (council, news)).collect();
    }

    pub fn note_asked(&self, councils: u16) {
        self.served.lock().asked = Some(councils);
    }

    pub fn lend(&self, councils: u16, now: Instant) {
        self.served.lock().lent = Some((councils, now + LENT_FOR));
    }

    /// `None` until a council has said.
    pub fn councils_served(&self, now: Instant) -> Option<u16> {
        let Served { asked, lent } = *self.served.lock();
        Some(asked?.max(lent.filter(|&(_, until)| now < until).map_or(0, |(councils, _)| councils)))
    }
}
