// How product.wgsl reaches memory where rows have any length. Only the first `count` of four numbers exist.

alias Element = f32;
alias Bits = u32;

fn load(is_left: bool, at: u32, count: i32) -> vec4f {
    if count <= 0 {
        return vec4f();
    }
    let exists = vec4i(0, 1, 2, 3) < vec4i(count);
    let i = at + select(vec4u(), vec4u(0, 1, 2, 3), exists);
    if is_left {
        return select(vec4f(), vec4f(left[i.x], left[i.y], left[i.z], left[i.w]), exists);
    }
    return select(vec4f(), vec4f(right[i.x], right[i.y], right[i.z], right[i.w]), exists);
}

fn store(at: u32, count: u32, values: vec4f) {
    for (var i = 0u; i < min(count, 4); i++) {
        let old = out[at + i];
        let bits = bitcast<u32>(values[i] + select(0.0, bitcast<f32>(old), args.adds == 1));
        if args.sealing.is_dry == 1 {
            change.x += mixed(bits, at + i) - mixed(old, at + i);
        } else {
            out[at + i] = bits;
        }
    }
}
