//! A disk limit that is lowered costs the run no text.

use super::*;

#[test]
fn members_that_all_lower_their_limits_keep_the_last_copies_until_others_have_them() {
    hivemesh_testbed::run(1, |bed| async move {
        let (data, limit) = (corpus(&bed), 2 << 18);
        let first = founder(&bed, &data).await;
        let join = |through| member(&bed, bed.machine(), Some(through), config(&data, PLENTY));
        let members = join_all((0..4).map(|_| join(&first.machine))).await;
        until_safe_to_leave(&bed, &first, Duration::from_secs(90)).await;
        first.machine.kill();
        members.iter().for_each(|one| one.store.set_disk_limit(limit));
        bed.sleep(Duration::from_secs(120)).await;

        let newcomers = join_all((0..2).map(|_| join(&members[0].machine))).await;
        bed.sleep(Duration::from_secs(180)).await;
        assert!(members.iter().all(|one| one.machine.disk().used_bytes() as u64 <= limit));
        assert_eq!(fewest_copies(&data, &newcomers).await, 2);
    });
}
