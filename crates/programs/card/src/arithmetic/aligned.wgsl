// How product.wgsl reaches memory where every row begins and ends at a multiple of four numbers.

alias Element = vec4f;
alias Bits = vec4u;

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
    var old = vec4u();
    if args.adds == 1 || args.sealing.is_dry == 1 {
        old = out[at / 4];
    }
    let bits = bitcast<vec4u>(values + select(vec4f(), bitcast<vec4f>(old), args.adds == 1));
    if args.sealing.is_dry == 1 {
        change.x += mixed(bits.x, at) + mixed(bits.y, at + 1) + mixed(bits.z, at + 2) + mixed(bits.w, at + 3);
        change.x -= mixed(old.x, at) + mixed(old.y, at + 1) + mixed(old.z, at + 2) + mixed(old.w, at + 3);
    } else {
        out[at / 4] = bits;
    }
}
