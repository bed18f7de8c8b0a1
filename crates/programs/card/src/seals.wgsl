// The card's side of `checksum.rs`, which every shader begins with.
//
// A kernel must write each word at most once, and read none that it has written, or its dry run would differ.

struct Sealing {
    is_dry: u32,
    // The numbers of the kernel's first and last output.
    first: u32,
    second: u32,
}

// By the buffers' numbers. The first is the ledger.
@group(0) @binding(5) var<storage, read_write> seals: array<atomic<u32>>;

// How far this thread's writes would move each output's checksum.
var<private> change: vec2u;
var<workgroup> group_change: array<atomic<u32>, 2>;

fn mixed(word: u32, at: u32) -> u32 {
    var x = word * (2 * at + 1);
    x = (x ^ (x >> 16)) * 0x7feb352du;
    return x ^ (x >> 15);
}

// All of a workgroup's threads call it, once they have written everything.
fn move_seals(sealing: Sealing, thread: u32) {
    if sealing.is_dry == 0 {
        return;
    }
    if thread < 2 {
        atomicStore(&group_change[thread], 0u);
    }
    workgroupBarrier();
    atomicAdd(&group_change[0], change.x);
    if change.y != 0 {
        atomicAdd(&group_change[1], change.y);
    }
    workgroupBarrier();
    if thread == 0 {
        atomicAdd(&seals[sealing.first], atomicLoad(&group_change[0]));
    } else if thread == 1 && sealing.second != sealing.first {
        atomicAdd(&seals[sealing.second], atomicLoad(&group_change[1]));
    }
}

