// Everything but matrix products. A workgroup takes one row, and its lanes take the columns in turn.
// The processor's code in `hivemesh-model` has the formulas.

struct Arguments {
    rows: u32,
    columns: u32,
    // Each kernel says what these are to it.
    x: u32,
    y: u32,
    z: u32,
    sealing: Sealing,
}

var<immediate> args: Arguments;

// The first two inputs are either numbers or integers.
@group(0) @binding(0) var<storage, read> a: array<f32>;
@group(0) @binding(0) var<storage, read> words: array<u32>;
@group(0) @binding(1) var<storage, read> b: array<f32>;
@group(0) @binding(1) var<storage, read> second_words: array<u32>;
@group(0) @binding(2) var<storage, read> c: array<f32>;
@group(0) @binding(3) var<storage, read_write> out: array<u32>;
@group(0) @binding(4) var<storage, read_write> second_out: array<u32>;

const LANES = 128u;
const LOWEST = -3e38;

var<workgroup> of_lanes: array<f32, LANES>;
var<workgroup> of_eighths: array<f32, 8>;

fn held(at: u32) -> f32 {
    return bitcast<f32>(out[at]);
}

fn put_word(at: u32, word: u32) {
    if args.sealing.is_dry == 1 {
        change.x += mixed(word, at) - mixed(out[at], at);
    } else {
        out[at] = word;
    }
}

fn put(at: u32, value: f32) {
    put_word(at, bitcast<u32>(value));
}

fn put_second(at: u32, value: f32) {
    if args.sealing.is_dry == 1 {
        change.y += mixed(bitcast<u32>(value), at) - mixed(second_out[at], at);
    } else {
        second_out[at] = bitcast<u32>(value);
    }
}

fn combine(x: f32, y: f32, takes_max: bool) -> f32 {
    return select(x + y, max(x, y), takes_max);
}

// The sum, or the largest, of all lanes' values.
fn reduce(lane: u32, value: f32, takes_max: bool) -> f32 {
    of_lanes[lane] = value;
    workgroupBarrier();
    if lane < 8 {
        var part = value;
        for (var other = lane + 8; other < LANES; other += 8) {
            part = combine(part, of_lanes[other], takes_max);
        }
        of_eighths[lane] = part;
    }
    workgroupBarrier();
    var whole = of_eighths[0];
    for (var other = 1; other < 8; other++) {
        whole = combine(whole, of_eighths[other], takes_max);
    }
    return whole;
}

@compute @workgroup_size(LANES)
fn for_each_row(@builtin(workgroup_id) group: vec3u, @builtin(local_invocation_index) lane: u32) {
    let row = group.y * ROWS_PER_AXIS + group.x;
    if row < args.rows {
        KERNEL(row, lane, row * args.columns, (row + 1) * args.columns);
    }
    move_seals(args.sealing, lane);
}

fn clear(row: u32, lane: u32, start: u32, end: u32) {
    for (var i = start + lane; i < end; i += LANES) {
        put(i, 0);
    }
}

fn copy(row: u32, lane: u32, start: u32, end: u32) {
    for (var i = start + lane; i < end; i += LANES) {
        put(i, a[i]);
    }
}

fn add(row: u32, lane: u32, start: u32, end: u32) {
    for (var i = start + lane; i < end; i += LANES) {
        put(i, held(i) + a[i]);
    }
}

fn add_bias(row: u32, lane: u32, start: u32, end: u32) {
    for (var i = start + lane; i < end; i += LANES) {
        put(i, held(i) + a[i - start]);
    }
}

// `words` says which of the output's rows each of these replaces.
fn replace_rows(row: u32, lane: u32, start: u32, end: u32) {
    for (var column = lane; column < args.columns; column += LANES) {
        put_word(words[row] * args.columns + column, second_words[start + column]);
    }
}

// `words` is shards at 8 bits, of `x` rows and `y` bytes each. A group is a bfloat16 scale and 64 codes.
fn dequantize(row: u32, lane: u32, start: u32, end: u32) {
    let shard = row / args.x * args.y;
    let before = row % args.x * args.columns;
    for (var column = lane; column < args.columns; column += LANES) {
        let group = shard + (before + column) / 64 * 66;
        let code = group + 2 + (before + column) % 64;
        let scale = bitcast<f32>((words[group / 4] >> (group % 4 * 8)) << 16);
        put(start + column, scale * f32(bitcast<i32>(words[code / 4] << (24 - code % 4 * 8)) >> 24));
    }
}

// Copies one of an expert's matrices, whose rows these are, from group `x` of `words` to word `y` of the output. There it
// is four codes to a word, and then the scales as floats, both with the rows side by side.
fn pack_expert(row: u32, lane: u32, start: u32, end: u32) {
    for (var quad = lane; quad < args.columns / 4; quad += LANES) {
        let group = (args.x + start / 64 + quad / 16) * 33;
        let pair = group + 1 + quad % 16 * 2;
        put_word(args.y + quad * args.rows + row, two_bytes(pair) | (two_bytes(pair + 1) << 16));
        if quad % 16 == 0 {
            put_word(args.y + (args.columns / 4 + quad / 16) * args.rows + row, two_bytes(group) << 16);
        }
    }
}

fn two_bytes(pair: u32) -> u32 {
    return (words[pair / 2] >> (pair % 2 * 16)) & 0xffff;
}

// `a` has `x` matrices of the output's shape.
fn sum_matrices(row: u32, lane: u32, start: u32, end: u32) {
    for (var i = start + lane; i < end; i += LANES) {
        var sum = 0.0;
        for (var matrix = 0u; matrix < args.x; matrix++) {
            sum += a[matrix * args.rows * args.columns + i];
        }
        put(i, sum);
    }
}

// Fills the channels from `x` to `y` from the table `b`, which has `z` rows. `words` is the tokens.
fn embed(row: u32, lane: u32, start: u32, end: u32) {
    let token = words[row];
    for (var channel = args.x + lane; channel < args.y; channel += LANES) {
        put(start + channel, select(0.0, b[token % args.z * args.columns + channel], token < args.z));
    }
}

// `words` is a token and a position for each row, in order. The row that a token first has sums all of its positions.
fn embed_backward(row: u32, lane: u32, start: u32, end: u32) {
    let token = words[2 * row];
    if token >= args.z || (row > 0 && words[2 * row - 2] == token) {
        return;
    }
    for (var channel = args.x + lane; channel < args.y; channel += LANES) {
        var sum = 0.0;
        for (var same = row; same < args.rows && words[2 * same] == token; same++) {
            sum += b[words[2 * same + 1] * args.columns + channel];
        }
        put(token * args.columns + channel, sum);
    }
}

// Shards have `x` rows, and begin at row `y` of the gradient `a`. For each, `b` has a factor on the residual and one on
// the gradient. Also gives each row's largest magnitude, which is enormous for a NaN.
fn add_to_residual(row: u32, lane: u32, start: u32, end: u32) {
    let factors = vec2f(b[row / args.x * 2], b[row / args.x * 2 + 1]);
    var largest = 0u;
    for (var i = start + lane; i < end; i += LANES) {
        let sum = dot(factors, select(vec2f(), vec2f(held(i), a[args.y * args.columns + i]), factors > vec2f()));
        put(i, sum);
        largest = max(largest, bitcast<u32>(sum) & 0x7fffffff);
    }
    let of_row = reduce(lane, bitcast<f32>(min(largest, 0x7f000000)), true);
    if lane == 0 {
        put_second(row, of_row);
    }
}

// `x` is epsilon.
fn norm(row: u32, lane: u32, start: u32, end: u32) {
    var squares = 0.0;
    for (var i = start + lane; i < end; i += LANES) {
        squares += a[i] * a[i];
    }
    let factor = inverseSqrt(reduce(lane, squares, false) / f32(args.columns) + bitcast<f32>(args.x));
    for (var i = start + lane; i < end; i += LANES) {
        put(i, factor * a[i]);
    }
    if lane == 0 {
        put_second(row, factor);
    }
}

fn dot_with_a(lane: u32, start: u32, end: u32) -> f32 {
    var sum = 0.0;
    for (var i = start + lane; i < end; i += LANES) {
        sum += a[i] * held(i);
    }
    return reduce(lane, sum, false);
}

// `a` is the normed rows, and `b` their factors.
fn norm_backward(row: u32, lane: u32, start: u32, end: u32) {
    let along = dot_with_a(lane, start, end) / f32(args.columns);
    for (var i = start + lane; i < end; i += LANES) {
        put(i, b[row] * (held(i) - along * a[i]));
    }
}

// The output's number at `i`, less `slope` for each place that it lies before the range's last, up to ALiBi's bound.
fn score(i: u32, end: u32, slope: f32) -> f32 {
    return held(i) - min(30, slope * f32(end - 1 - i));
}

// The largest of a range's scores, and the sum of the exponentials of their differences from it.
fn softmax_terms(lane: u32, start: u32, end: u32, slope: f32) -> vec2f {
    var largest = LOWEST;
    for (var i = start + lane; i < end; i += LANES) {
        largest = max(largest, score(i, end, slope));
    }
    largest = reduce(lane, largest, true);
    var sum = 0.0;
    for (var i = start + lane; i < end; i += LANES) {
        sum += exp(score(i, end, slope) - largest);
    }
    return vec2f(largest, reduce(lane, sum, false));
}

// `words` is the targets. Only the lane that has the target's column touches it. A row with no target becomes zeros.
fn cross_entropy(row: u32, lane: u32, start: u32, end: u32) {
    let terms = softmax_terms(lane, start, end, 0);
    let is_learned = words[row] < args.columns;
    if lane == words[row] % LANES {
        let logit = held(start + min(words[row], args.columns - 1));
        put_second(row, select(0.0, terms.x + log(terms.y) - logit, is_learned));
    }
    for (var i = start + lane; i < end; i += LANES) {
        put(i, select(0.0, exp(held(i) - terms.x) / terms.y - f32(i - start == words[row]), is_learned));
    }
}

// Writes the causal mask's zeros, as far as a product with tiles of `x` reads them.
fn mask(lane: u32, start: u32, position: u32) {
    for (var key = position + 1 + lane; key < min(args.columns, (position / args.x + 1) * args.x); key += LANES) {
        put(start + key, 0);
    }
}

// There are `y` heads, and ALiBi if `z` is 1.
fn attention_probabilities(row: u32, lane: u32, start: u32, end: u32) {
    let position = row % args.columns;
    let slope = f32(args.z) * exp2(-6 * f32(row / args.columns % args.y) / f32(args.y));
    let visible = start + position + 1;
    let terms = softmax_terms(lane, start, visible, slope);
    for (var i = start + lane; i < visible; i += LANES) {
        put(i, exp(score(i, visible, slope) - terms.x) / terms.y);
    }
    mask(lane, start, position);
}

// Turns the gradient of the probabilities `a` into that of the scores.
fn attention_probabilities_backward(row: u32, lane: u32, start: u32, end: u32) {
    let position = row % args.columns;
    let mean = dot_with_a(lane, start, start + position + 1);
    for (var i = start + lane; i <= start + position; i += LANES) {
        put(i, a[i] * (held(i) - mean));
    }
    mask(lane, start, position);
}

// The gated convolution. A row of `a` is the gates and then the inputs, `b` is the taps, and a sequence has `x` rows.

fn sigmoid(x: f32) -> f32 {
    return 1 / (1 + exp(min(-x, 80)));
}

fn silu(x: f32) -> f32 {
    return x * sigmoid(x);
}

fn silu_slope(x: f32) -> f32 {
    return sigmoid(x) * (1 + x * (1 - sigmoid(x)));
}

fn earlier_input(row: u32, channel: u32, back: u32) -> f32 {
    if back > row % args.x {
        return 0;
    }
    return a[(2 * (row - back) + 1) * args.columns + channel];
}

fn window(row: u32, channel: u32) -> vec4f {
    return vec4f(
        earlier_input(row, channel, 3),
        earlier_input(row, channel, 2),
        earlier_input(row, channel, 1),
        earlier_input(row, channel, 0),
    );
}

fn convolve(row: u32, channel: u32) -> f32 {
    return dot(window(row, channel), vec4f(b[4 * channel], b[4 * channel + 1], b[4 * channel + 2], b[4 * channel + 3]));
}

fn gated_convolution(row: u32, lane: u32, start: u32, end: u32) {
    for (var channel = lane; channel < args.columns; channel += LANES) {
        put(start + channel, silu(a[2 * start + channel]) * silu(convolve(row, channel)));
    }
}

// From the output's gradient `c` to the gates', in `out`, and the convolution's, in `second_out`.
fn gate_backward(row: u32, lane: u32, start: u32, end: u32) {
    for (var channel = lane; channel < args.columns; channel += LANES) {
        let gate = a[2 * start + channel];
        let convolved = convolve(row, channel);
        put(2 * start + channel, c[start + channel] * silu(convolved) * silu_slope(gate));
        put_second(start + channel, c[start + channel] * silu(gate) * silu_slope(convolved));
    }
}

// Here `a` is the convolution's gradient, and the inputs' goes to `out`.
fn convolution_backward(row: u32, lane: u32, start: u32, end: u32) {
    for (var channel = lane; channel < args.columns; channel += LANES) {
        var sum = 0.0;
        for (var ahead = 0u; ahead < min(4, args.x - row % args.x); ahead++) {
            sum += b[4 * channel + 3 - ahead] * a[start + ahead * args.columns + channel];
        }
        put(2 * start + args.columns + channel, sum);
    }
}

// Here `b` is the convolution's gradient. Each workgroup sums over its share of the `y` positions.
fn taps_backward(row: u32, lane: u32, start: u32, end: u32) {
    for (var channel = lane; channel < args.columns; channel += LANES) {
        var sums = vec4f();
        for (var position = row; position < args.y; position += args.rows) {
            sums += b[position * args.columns + channel] * window(position, channel);
        }
        for (var tap = 0u; tap < 4; tap++) {
            put(4 * (start + channel) + tap, sums[tap]);
        }
    }
}
