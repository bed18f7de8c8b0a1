//! A leader that forges no command, but breaks Raft's rules. See `journal/no-shared-secret.md`.

use super::Council;

/// Has the leader commit `command` with only these replicas, and returns what the last of them has applied.
fn commit_with(council: &mut Council, command: u32, replicas: [u64; 2]) -> Vec<u32> {
    _ = council.voters[0].raft.propose(&[command]);
    council.pass(3, |place| place == 0, |message| replicas.contains(&message.to));
    council.voters[replicas[1] as usize - 1].raft.state().unwrap().1.0.clone()
}

/// Followers compare their logs only at a mark.
#[test]
#[should_panic(expected = "two voters decided differently")]
fn known_bug_a_leader_cannot_take_back_an_entry_and_send_another_in_its_place() {
    let [mut council, mut twin] = [(); 2].map(|()| Council::of(3, 1));
    assert_eq!(commit_with(&mut council, 7, [1, 2]), [7]);

    // The leader goes on in the same term, as if it had never proposed that.
    council.voters[0] = twin.voters.remove(0);
    council.in_flight.clear();
    assert_ne!(commit_with(&mut council, 8, [1, 3]), [8], "two voters decided differently");
}
