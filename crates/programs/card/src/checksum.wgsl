// The card's side of `checksum.rs`. Each thread takes every so-manieth word of a range.

struct Arguments {
    start: u32,
    words: u32,
}

var<immediate> args: Arguments;

@group(0) @binding(0) var<storage, read> source: array<u32>;
// The ledger, or the buffer that is being sealed.
@group(0) @binding(3) var<storage, read_write> sums: array<atomic<u32>>;
@group(0) @binding(4) var<storage, read_write> original: array<u32>;
@group(0) @binding(5) var<storage, read_write> twin: array<u32>;

const LANES = 64u;

var<workgroup> of_lanes: array<u32, LANES>;

fn mixed(word: u32, at: u32) -> u32 {
    var x = word * (2 * at + 1);
    x = (x ^ (x >> 16)) * 0x7feb352du;
    return x ^ (x >> 15);
}

// The last word is the seal, which brings the sum to zero.
fn term(word: u32, at: u32) -> u32 {
    return select(mixed(word, at), word, at + 1 == args.words);
}

fn audit(at: u32) -> u32 {
    return term(source[at], at);
}

fn audit_and_copy(at: u32) -> u32 {
    let word = original[at];
    twin[at] = select(word, 0, at + 1 == args.words);
    if at + 1 == args.words {
        original[at] = 0;
    }
    return term(word, at);
}

fn copy_unsealed(at: u32) -> u32 {
    _ = audit_and_copy(at);
    return 0;
}

fn seal(at: u32) -> u32 {
    return 0 - term(source[at], at);
}

fn enter(at: u32) -> u32 {
    return mixed(source[args.start + at], at);
}

@compute @workgroup_size(LANES)
fn add_up(
    @builtin(global_invocation_id) id: vec3u,
    @builtin(num_workgroups) groups: vec3u,
    @builtin(local_invocation_index) lane: u32,
) {
    var sum = 0u;
    for (var at = id.x; at < args.words; at += groups.x * LANES) {
        sum += KERNEL(at);
    }
    of_lanes[lane] = sum;
    workgroupBarrier();
    if lane == 0 {
        for (var other = 1u; other < LANES; other++) {
            sum += of_lanes[other];
        }
        atomicAdd(&sums[arrayLength(&sums) - 1], sum);
    }
}
