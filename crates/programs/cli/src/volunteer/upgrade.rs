//! A folder that another release last used is left as it is until the swarm speaks this one's protocol. So a volunteer who
//! has upgraded too early can go back. `journal/upgrading-early.md` has the reasons.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use hivemesh_node::{Census, SwarmProtocol};
use tokio::time::sleep;

use super::Volunteer;
use super::life::{Life, within};
use super::supervisor::{NodePlan, reason_to_rest};
use crate::address;

/// With the census itself, as often as a node without peers asks whether it is being turned away.
const CENSUS_GAP: Duration = Duration::from_secs(6);

/// Takes the place of a whole life. A node that only came back to hand over, and doesn't `work`, asks once.
pub async fn await_the_swarm(
    volunteer: &Arc<Volunteer>,
    life: &Life,
    plan: &NodePlan,
    works: bool,
) -> Result<()> {
    let (invite, known) = {
        let state = volunteer.state.lock();
        (state.invite.clone(), state.settings.invite())
    };
    let mut config = plan.config.clone();
    config.invite = address::resolved(&invite.or_founding(known.and_then(|known| known.founding()))).await?;
    let (world, socket) = (life.world.clone(), life.socket.clone());
    let start = async move { Census::start(world, socket, &config).await };
    let census = Arc::new(within(&life.world, start).await.context("the node's thread ended")??);
    // Somebody must go first, and only these may have nobody to wait for.
    let mut may_go_alone = plan.folder.is_some() || !census.remembers_members;
    let is_admitted = async {
        loop {
            let asking = census.clone();
            match within(&life.world, async move { asking.take().await }).await {
                Some(SwarmProtocol::Ours) => return true,
                Some(SwarmProtocol::Unheard) if may_go_alone => return true,
                Some(SwarmProtocol::Other(theirs)) => {
                    (volunteer.state.lock().swarm_protocol, may_go_alone) = (Some(theirs), false);
                }
                _ => {}
            }
            if !works {
                return false;
            }
            sleep(CENSUS_GAP).await;
        }
    };
    let is_admitted = tokio::select! {
        biased;
        is_admitted = is_admitted => is_admitted,
        _ = reason_to_rest(volunteer), if works => false,
        () = volunteer.invite_other_than(&invite) => false,
    };
    life.say_goodbye(census.net().clone(), false).await;
    if is_admitted {
        let home = volunteer.home.clone();
        tokio::task::spawn_blocking(move || home.mark()).await??;
        let state = &mut *volunteer.state.lock();
        (state.is_folder_held, state.swarm_protocol) = (false, None);
    }
    Ok(())
}
