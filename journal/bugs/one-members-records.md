# One member controlled what lookups listed

**A live host was hidden by its own last life.** That showed as gates that could choose the host's expert in only 157 of 420
readings. The cause: between two incarnations of a writer the later lease won, and a liar chooses the lease. The fix: the writer's own renewal wins, and
otherwise the higher sequence of the contact that it signed.

**Pure clients filled the store,** so that no newcomer reached a live expert. Servers now refuse their announcements. A
member could also pass on any number of made-up writers in its answers, and in an open run each key is a member. So when
the store or a key is full, everything that came from the greediest sender is dropped for one who has sent less.

**Tests.** `a_record_from_a_hosts_last_life_hides_none_of_its_experts` and
`one_members_pure_clients_keep_no_hosts_records_out` failed before and pass now. There are also
`one_persons_keys_keep_no_hosts_records_out_of_an_open_run` and
`what_one_member_passes_on_keeps_nothing_of_anothers_out_of_the_store`.

**Cost.** When a store is full, true records that came from the greediest sender are missing until the next read.

A liar could also keep a dead host listed, which has [its own entry](dead-hosts-listed.md).
