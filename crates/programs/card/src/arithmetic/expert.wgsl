// The forward calls of a whole group of experts. A workgroup takes a block of eight rows, which are all for one expert,
// through LANES of its hidden units, and writes their share of the rows' outputs.

struct Arguments {
    width: u32,
    hidden: u32,
    sealing: Sealing,
}

var<immediate> args: Arguments;

// Each expert has a slot, as `pack_expert` of rows.wgsl fills it.
@group(0) @binding(0) var<storage, read> weights: array<u32>;
// [blocks, 8, width]
@group(0) @binding(1) var<storage, read> x: array<vec4f>;
// Each block's.
@group(0) @binding(2) var<storage, read> slots: array<u32>;
// [shares, blocks, 8, width]
@group(0) @binding(3) var<storage, read_write> out: array<u32>;

const LANES = 128u;

// For each unit, the activations of the first four rows, and of the others.
var<workgroup> low_rows: array<vec4f, LANES>;
var<workgroup> high_rows: array<vec4f, LANES>;

// The weights of one of a matrix's `outputs` for four inputs, from `4 · quad` on.
fn four_weights(matrix: u32, outputs: u32, output: u32, quad: u32) -> vec4f {
    let size = args.width * args.hidden;
    let start = matrix * (size / 4 + size / 64);
    let scale = bitcast<f32>(weights[start + size / 4 + quad / 16 * outputs + output]);
    return scale * vec4f(unpack4xI8(weights[start + quad * outputs + output]));
}

fn four_rows(first: u32, quad: u32) -> mat4x4f {
    let stride = args.width / 4;
    let at = first * stride + quad;
    return mat4x4f(x[at], x[at + stride], x[at + 2 * stride], x[at + 3 * stride]);
}

fn put_rows(first: u32, column: u32, values: vec4f) {
    for (var row = 0u; row < 4; row++) {
        let at = (first + row) * args.width + column;
        let bits = bitcast<u32>(values[row]);
        if args.sealing.is_dry == 1 {
            change.x += mixed(bits, at) - mixed(out[at], at);
        } else {
            out[at] = bits;
        }
    }
}

@compute @workgroup_size(LANES)
fn forward(
    @builtin(workgroup_id) group: vec3u,
    @builtin(num_workgroups) groups: vec3u,
    @builtin(local_invocation_index) lane: u32,
) {
    let input = 2 * slots[group.y];
    let first_unit = group.x * LANES;
    let units = min(LANES, args.hidden - first_unit);
    if lane < units {
        var low = vec4f();
        var high = vec4f();
        for (var quad = 0u; quad < args.width / 4; quad++) {
            let four = four_weights(input, args.hidden, first_unit + lane, quad);
            low += four * four_rows(8 * group.y, quad);
            high += four * four_rows(8 * group.y + 4, quad);
        }
        low_rows[lane] = max(low, vec4f()) * low;
        high_rows[lane] = max(high, vec4f()) * high;
    }
    workgroupBarrier();
    for (var column = lane; column < args.width; column += LANES) {
        var low = vec4f();
        var high = vec4f();
        for (var i = 0u; i < units; i += 4) {
            let four = four_weights(input + 1, args.width, column, (first_unit + i) / 4);
            low += mat4x4f(low_rows[i], low_rows[i + 1], low_rows[i + 2], low_rows[i + 3]) * four;
            high += mat4x4f(high_rows[i], high_rows[i + 1], high_rows[i + 2], high_rows[i + 3]) * four;
        }
        let first_row = 8 * (group.x * groups.y + group.y);
        put_rows(first_row, column, low);
        put_rows(first_row + 4, column, high);
    }
    move_seals(args.sealing, lane);
}
