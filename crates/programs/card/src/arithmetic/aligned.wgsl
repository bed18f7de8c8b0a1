// How product.wgsl reaches memory where every row begins and ends at a multiple of four numbers.

alias Element = vec4f;

fn load(is_left: bool, at: u32, count: i32) -> vec4f {
    if count <= 0 {
        return vec4f();
    }
    if is_left {
        return left[at / 4];
    }
    return right[at / 4];
}

fn store(at: u32, count: u32, values: vec4f) {
    if args.adds == 1 {
        out[at / 4] += values;
    } else {
        out[at / 4] = values;
    }
}
