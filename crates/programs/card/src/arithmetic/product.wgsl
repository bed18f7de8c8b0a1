// A batch of matrix products, `out = factor · left · right`, where `left` is [m, k] and `right` is [k, n].
//
// A workgroup computes one tile of `out`, which its threads keep in registers. They go along k a slab of DEPTH at a time:
// each thread fetches one block of 4 x 4 of the next slab, while all of them multiply the present one from shared memory.
// product.rs supplies the constants, and writes out the loops that must be unrolled.

struct Place {
    // From one row in memory to the next.
    row: u32,
    // From one matrix of the batch to the next, along the batch's two axes.
    outer: u32,
    inner: u32,
    offset: u32,
}

struct Arguments {
    left: Place,
    right: Place,
    out: Place,
    m: u32,
    n: u32,
    k: u32,
    inner_count: u32,
    triangle: u32,
    adds: u32,
    factor: f32,
    sealing: Sealing,
}

// See `Triangle`.
const LOWER_OUT = 1u;
const LOWER_LEFT = 2u;
const UPPER_LEFT = 3u;

var<immediate> args: Arguments;

// An `Element` is a vec4 where all rows are aligned to that, and otherwise one number. `Bits` is its bits.
@group(0) @binding(0) var<storage, read> left: array<Element>;
@group(0) @binding(1) var<storage, read> right: array<Element>;
@group(0) @binding(3) var<storage, read_write> out: array<Bits>;

// Each row is padded, so that threads that write to different rows use different banks.
var<workgroup> left_slab: array<array<vec4f, TILE_M / 4 + 1>, DEPTH>;
var<workgroup> right_slab: array<array<vec4f, TILE_N / 4 + 1>, DEPTH>;

const LEFT_BLOCKS = TILE_M * DEPTH / 16;
const BLOCKS = LEFT_BLOCKS + TILE_N * DEPTH / 16;

fn start_of(place: Place, matrix: u32) -> u32 {
    return place.offset + matrix / args.inner_count * place.outer + matrix % args.inner_count * place.inner;
}

// Where a block lies in its slab: across, and along k. Neighbouring threads read neighbouring memory.
fn corner_of(block: u32, tile: u32, rows_run_along_k: bool) -> vec2u {
    if rows_run_along_k {
        return 4 * vec2u(block / (DEPTH / 4), block % (DEPTH / 4));
    }
    return 4 * vec2u(block % (tile / 4), block / (tile / 4));
}

// The block at `corner` of a matrix of this `size`, as one vector for each k. It is zero outside the matrix.
fn fetch(is_left: bool, start: u32, stride: u32, corner: vec2u, size: vec2u, rows_run_along_k: bool) -> mat4x4f {
    let at = select(corner.yx, corner, rows_run_along_k);
    let room = vec2i(select(size.yx, size, rows_run_along_k)) - vec2i(at);
    let first = start + at.x * stride + at.y;
    let block = mat4x4f(
        load(is_left, first, select(0, room.y, room.x > 0)),
        load(is_left, first + stride, select(0, room.y, room.x > 1)),
        load(is_left, first + 2 * stride, select(0, room.y, room.x > 2)),
        load(is_left, first + 3 * stride, select(0, room.y, room.x > 3)),
    );
    if rows_run_along_k {
        return transpose(block);
    }
    return block;
}

fn finish(start: u32, row: u32, column: u32, sum: vec4f) {
    if row < args.m && column < args.n {
        store(start + row * args.out.row + column, args.n - column, args.factor * sum);
    }
}

@compute @workgroup_size(THREADS_M * THREADS_N)
fn product(@builtin(workgroup_id) group: vec3u, @builtin(local_invocation_index) thread: u32) {
    let tile = vec2u(group.y * TILE_M, group.x * TILE_N);
    if args.triangle == LOWER_OUT && tile.y >= tile.x + TILE_M {
        return;
    }
    let first_k = select(0u, tile.x, args.triangle == UPPER_LEFT);
    let end_k = select(args.k, min(args.k, tile.x + TILE_M), args.triangle == LOWER_LEFT);
    let starts = vec3u(start_of(args.left, group.z), start_of(args.right, group.z), start_of(args.out, group.z));
    let corner = select(
        corner_of(thread - LEFT_BLOCKS, TILE_N, RIGHT_ALONG_K),
        corner_of(thread, TILE_M, LEFT_ALONG_K),
        thread < LEFT_BLOCKS,
    );
    let own = vec2u(thread / THREADS_N, thread % THREADS_N);
    DECLARE_SUMS

    for (var k = first_k; ; k += DEPTH) {
        var block: mat4x4f;
        if thread < LEFT_BLOCKS {
            block = fetch(true, starts.x, args.left.row, corner + vec2u(tile.x, k), vec2u(args.m, end_k), LEFT_ALONG_K);
        } else if thread < BLOCKS {
            block = fetch(false, starts.y, args.right.row, corner + vec2u(tile.y, k), vec2u(args.n, end_k), RIGHT_ALONG_K);
        }
        if k > first_k {
            MULTIPLY_SLABS
        }
        if k >= end_k {
            break;
        }
        workgroupBarrier();
        if thread < LEFT_BLOCKS {
            left_slab[corner.y][corner.x / 4] = block[0];
            left_slab[corner.y + 1][corner.x / 4] = block[1];
            left_slab[corner.y + 2][corner.x / 4] = block[2];
            left_slab[corner.y + 3][corner.x / 4] = block[3];
        } else if thread < BLOCKS {
            right_slab[corner.y][corner.x / 4] = block[0];
            right_slab[corner.y + 1][corner.x / 4] = block[1];
            right_slab[corner.y + 2][corner.x / 4] = block[2];
            right_slab[corner.y + 3][corner.x / 4] = block[3];
        }
        workgroupBarrier();
    }
    FINISH_SUMS
    move_seals(args.sealing, thread);
}
