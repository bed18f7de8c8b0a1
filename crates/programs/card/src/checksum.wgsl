// Adds the checksum of a range to the ledger. Each thread takes every so-manieth word.

struct Arguments {
    start: u32,
    words: u32,
    // The buffer whose seal is taken off that, unless it is zero.
    sealed: u32,
}

var<immediate> args: Arguments;

@group(0) @binding(0) var<storage, read> source: array<u32>;

const LANES = 128u;

@compute @workgroup_size(LANES)
fn tally(
    @builtin(global_invocation_id) id: vec3u,
    @builtin(num_workgroups) groups: vec3u,
    @builtin(local_invocation_index) lane: u32,
) {
    if id.x == 0 && args.sealed != 0 {
        change.x -= atomicLoad(&seals[args.sealed]);
    }
    for (var at = id.x; at < args.words; at += groups.x * LANES) {
        change.x += mixed(source[args.start + at], at);
    }
    move_seals(Sealing(1, 0, 0), lane);
}
