//! More calls than the link carries within one deadline.

use std::time::Duration;

use hivemesh_client::{Backpressure, CallError};
use hivemesh_world::World;

/// A link that has just been full takes a moment to show its room.
const PAUSE: Duration = Duration::from_millis(250);
const REFUSED_ROUNDS_MAX: usize = 3;

/// Makes the `calls`, and then again those that found no room or time, for as long as some get through. Otherwise the
/// same last ones would fail at every step. Each must be safe to repeat.
pub async fn in_rounds<Call: Clone, Answer, Round: Future<Output = Vec<Result<Answer, CallError>>>>(
    world: World,
    backpressure: Backpressure,
    calls: Vec<Call>,
    send: impl Fn(Vec<Call>) -> Round,
) -> Vec<Result<Answer, CallError>> {
    let is_refused = |result: &Result<_, _>| {
        matches!(result, Err(CallError::Busy | CallError::Congested | CallError::Rationed))
    };
    let is_late = |result: &Result<_, _>| matches!(result, Err(CallError::Timeout | CallError::Starved));
    let mut results = Vec::from_iter(calls.iter().map(|_| Err(CallError::Congested)));
    let (mut left, mut refused_rounds) = (Vec::from_iter(0..calls.len()), 0);
    while !left.is_empty() && refused_rounds < REFUSED_ROUNDS_MAX {
        if refused_rounds > 0 {
            world.sleep(PAUSE).await;
        }
        backpressure.wait_for_room().await;
        let round = send(left.iter().map(|&call| calls[call].clone()).collect());
        let round = round.await;
        let got_through = round.iter().any(Result::is_ok);
        left.iter().zip(round).for_each(|(&call, result)| results[call] = result);
        left.retain(|&call| is_refused(&results[call]) || got_through && is_late(&results[call]));
        refused_rounds = if got_through { 0 } else { refused_rounds + 1 };
    }
    results
}
