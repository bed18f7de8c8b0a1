"""loom at any width in plain PyTorch, with the nodes' shards, delays by stage, pushes and deltas."""
import ast, json, math, os, sys, time, traceback, lzma, fcntl, gc
from types import SimpleNamespace
import numpy as np, torch, torch.nn.functional as F

CUDA = torch.cuda.is_available(); D = "cuda" if CUDA else "cpu"; H = torch.bfloat16; torch.set_num_threads(1)
torch.backends.cuda.matmul.allow_tf32 = True
if CUDA:
    import torch._dynamo; torch._dynamo.config.suppress_errors = True; torch._dynamo.config.recompile_limit = 64
import torch._dynamo; torch._dynamo.config.recompile_limit = 64
fast = lambda f: torch.compile(f, dynamic=False)
DEFAULTS = dict(seed=1, T=36, planned=180, every=12, W=512, pairs=2, sites=4, X=128, hid=1408, V=32768, ctx=1024, micro=32, micros=1,
    trainers=16, text="train", group=16, visits=2, scale=2.0, deltas=1.0, pushes=1.0, push_every=1, publish=4, res=27, res_decay=0.97, lead=4.0, ahead=0.0, x_ahead=0.0,
    late=1, stage_power=1.0, lost=0.05, awaited=1.0, bits=1, int8=0, coarse=0.5, head_share=0.75, vocab_share=0.5, octave=0.5,
    rate=1.0, r_hid=1.0, r_emb=0.24, r_head=0.16, r_qk=0.08, r_vo=0.04, r_min=0.02, r_mout=0.02, r_taps=0.02, r_gate=0.008, r_lat=0.012, r_x=0.07, r_bias=1.2,
    i_emb=1.0, i_mean=0.7, i_head=0.5, i_qk=0.5, i_v=1.0, i_o=0.1, i_mout=0.2, i_min=1.0, i_z=0.0, open=4.0, tap=2.0, i_xo=0.05, i_xi=1.0, i_up=1.0,
    mom=1.5, v_mom=1.0, x_mom=1.0, mom_max=4.0, nest=0.35, second=5.0, damp=0.03, v_damp=0.03, eps=0.003, ns=4, x_ns=4, wd=0.003, warm=1.0, settle=200.0, boost=0.0, boost_for=10.0, floor=0.05,
    prank=160, x_prank=160, post=0.5, v_post=0.5, muon_vocab=0, x_every=2, balance=0.1, leak=0.0, tie=0, vel=1.0, heads=12, inner=1664,
    short=0, short_for=0, grow=0, alibi=0, tests=192, cap=1.0, h_post=0, h_damp=1.0, h_young=0, h_pre=0.03)
WORDS = dict(base={}, full=dict(W=1024, hid=5632, micro=16, micros=2), mid=dict(W=1024, hid=1408, micro=16, micros=2),
    steady=dict(v_post=0, damp=0.3, second=30.0, r_emb=0.4, eps=0.1, r_vo=0.03, r_qk=0.06, awaited=0.4, lost=0.035),
    slim=dict(sites=2, X=32, hid=256, heads=8, inner=768, micro=16, micros=1, trainers=4, V=8192, T=24, every=6, tests=96),
    long=dict(W=128, sites=2, X=32, hid=256, heads=16, ctx=1024, micro=8, micros=1, V=4096, text="small4", T=60, every=10, tests=48),
    exact=dict(deltas=0, pushes=0),
    cpu=dict(W=256, pairs=1, X=48, hid=256, V=8192, ctx=256, micro=16, micros=2, trainers=8, text="small", heads=16, inner=1536))
MULT = [1.0, 1.15, 1.45, 2.0, 3.3]; DELAY = [4, 4, 3, 2, 1]
X_MULT = [1.2, 1.6, 2.4, 4.0]

def settings(name):
    s = dict(DEFAULTS)
    for word in name.split(","):
        k, _, v = word.partition("=")
        if v:
            assert k in s, k
            s[k] = v if k == "text" else ast.literal_eval(v)
        else: s |= WORDS[k]
    return SimpleNamespace(**s)

def uni(r, c, std): return (torch.rand(r, c, device=D) - 0.5) * (12**0.5 * std)
def norm(h): return F.rms_norm(h, h.shape[-1:], eps=1e-6)
def orth(y):
    """Gram-Schmidt of the rows, and their lengths."""
    y = y.double(); n = y.norm(dim=-1, keepdim=True) + 1e-30; y = y / n
    eye = torch.eye(y.shape[-2], device=D, dtype=y.dtype)
    l = torch.linalg.cholesky_ex(y @ y.mT + 1e-10 * eye).L
    inv = torch.linalg.solve_triangular(l, eye.expand_as(l), upper=False)
    return (inv @ y).float(), (l.diagonal(dim1=-2, dim2=-1) * n[..., 0]).float()
def rms(x): return torch.linalg.vector_norm(x, dim=-1, keepdim=True, dtype=torch.float32) * x.shape[-1] ** -0.5
def noisy(x, v): return torch.addcmul(x, torch.randn_like(x), (rms(x) * v**0.5).to(x.dtype))
@fast
def q8(x):
    u = x.abs().amax(-1, keepdim=True).float().clamp_min(1e-30) / 127
    return ((x / u).round() * u).to(x.dtype)

class Wire(torch.autograd.Function):
    @staticmethod
    def forward(c, x, f, b): c.b = b; return f(x)
    @staticmethod
    def backward(c, g): return c.b(g), None, None
class Lin(torch.autograd.Function):
    @staticmethod
    def forward(c, x, w, into, eight):
        if eight: x = q8(x)
        c.save_for_backward(x); c.w, c.into, c.eight = w, into, eight; return x @ w.T
    @staticmethod
    def backward(c, g):
        (x,), n = c.saved_tensors, len(c.into)
        if c.eight > 1: g = q8(g)
        c.into.baddbmm_(g.unflatten(0, (n, -1)).mT, x.unflatten(0, (n, -1)))
        return g @ c.w, None, None, None
class Gather(torch.autograd.Function):
    """x[index], whose gradient is the sum of g[back] over back's last axis."""
    @staticmethod
    def forward(c, x, index, live, back): c.back = back; return x[index] * live
    @staticmethod
    def backward(c, g): return (g[c.back[0]] * c.back[1]).sum(1), None, None, None
class Ungather(torch.autograd.Function):
    @staticmethod
    def forward(c, y, place): c.place, c.n = place, len(y); return y[place]
    @staticmethod
    def backward(c, g): return g.new_zeros(c.n, g.shape[-1]).index_copy_(0, c.place.flatten(), g.flatten(0, 1)), None
def gmm(a, b, offs):
    if CUDA: return torch._grouped_mm(a, b, offs=offs)
    return torch.cat([x @ w for x, w in zip(a.split(offs.diff(prepend=offs[:1] * 0).tolist()), b.unbind())])
def relu2(x): return F.relu(x).square()
@fast
def mamba(zu, taps):
    z, u = zu.float().chunk(2, -1); t = u.shape[1]; u = F.pad(u, (0, 0, 3, 0))
    y = F.silu(sum(u[:, k:k + t] * taps[k] for k in range(4))) * F.silu(z)
    return (y * torch.rsqrt(y.square().mean(-1, keepdim=True) + 1e-6)).to(H)
@fast
def entropy(logits, target):
    l = logits.float(); lse = l.logsumexp(-1, keepdim=True)
    hit = torch.arange(l.shape[1], device=D) == target[:, None]
    return lse[:, 0] - l.gather(1, target[:, None])[:, 0], ((l - lse).exp() - hit.float()).to(H)
@fast
def moment(m, g, rate, nest):
    m.lerp_(g.float(), rate); return (m + nest * (g - m)).to(H)
@fast
def move(master, d, keep, lr): master.copy_(master * keep - lr * d)
@fast
def rounded(served, master, u): served.copy_((master / u).round() * u)

class Owner:
    def __init__(o, s, master, adam, rank, ns, damp, post):
        o.s, o.master, o.adam, o.ns, o.damp, o.post = s, master, adam, ns, damp, post
        n, r, c = master.shape; o.rank = rank = min(rank, c // 2)
        o.m, o.second = torch.zeros_like(master), torch.zeros(n, r, 1, device=D)
        o.basis = orth(torch.randn(1, rank, c, device=D))[0].repeat(n, 1, 1); o.var = torch.zeros(n, rank, device=D)
        o.b = o.basis.to(H); o.served = master.to(H, copy=True)
    def scaled(o, x, p, damp=None):
        c, damp = x.shape[-1], o.damp if damp is None else damp
        rest = (c - o.var.sum(-1, keepdim=True)).clamp_min(0) / (c - o.rank)
        g0 = (rest + damp) ** p; fix = (torch.maximum(o.var, rest) + damp) ** p / g0 - 1
        return torch.baddbmm(x, (x @ o.b.mT) * fix[:, None].to(H), o.b), g0[:, None]
    def direction(o, g, mrate, srate):
        n, r, c = g.shape
        u = moment(o.m, g, mrate, torch.full_like(mrate, o.s.nest))
        mv = torch.linalg.vector_norm(g, dim=(1, 2), keepdim=True, dtype=torch.float32).square() / c
        ok = mv > 1e-30; sr = srate * ok
        new = ((g @ o.b.mT).mT @ g).float() * (sr / mv.clamp_min(1e-30))
        o.basis, o.var = orth(torch.addcmul(new, o.basis, (1 - sr) * o.var[..., None] + 1e-3)); o.b = o.basis.to(H)
        u, g0 = o.scaled(u, -0.5)
        if o.adam:
            o.second.lerp_((rms(o.scaled(g, -0.5)[0]) * g0).square(), srate)
            eps = o.s.eps * o.second.mean(1, keepdim=True).sqrt() + 1e-15
            u = (u * (g0 / torch.maximum(o.second.sqrt() + eps, rms(u) * g0))).to(H); size = 1.0
        else:
            if o.ns:
                x = u if r <= c else u.mT
                gram = (x @ x.mT).float(); tr = gram.diagonal(dim1=1, dim2=2).sum(-1)[:, None, None] + 1e-30
                x = x * tr.rsqrt().to(H); gram = (gram / tr).to(H)
                for i in range(o.ns):
                    if i: gram = x @ x.mT
                    x = torch.baddbmm(x, torch.baddbmm(gram, gram, gram, beta=-4.775, alpha=2.0315), x, beta=3.4445)
                u = (x if r <= c else x.mT).contiguous()
            size = (r * c) ** 0.5 / (torch.linalg.vector_norm(u, dim=(1, 2), keepdim=True, dtype=torch.float32) + 1e-20)
        if getattr(o, "is_head", 0) and o.s.h_post:
            u, g0 = o.scaled(u, -o.s.h_post, o.s.h_damp); return u, g0 * (0.3 + o.s.h_damp) ** o.s.h_post
        if not o.post: return u, torch.ones_like(g0) * size
        u, g0 = o.scaled(u, -o.post)
        return u, g0 * size

def timing(s, t, mult, delay, every, noise, mom):
    """Rows by tick, columns by part: lr factor, momentum rate, second rate, share, age."""
    t = np.arange(t)[:, None]; mult, delay = np.array(mult)[None], np.array(delay)[None]
    share = every / 4 * mult; age = np.maximum(t + 1 - delay, every) / 4 * mult
    decay = np.clip((1 + age / s.settle) ** -0.5, 0.05, s.cap) * np.maximum(s.floor, 1 - t / 4 / s.planned) * (1 + s.boost / (1 + age / s.boost_for))
    lr = s.rate * share * np.minimum(1, age / s.warm) * decay / np.sqrt(1 + noise * mult) * (t >= delay) * mult ** (s.stage_power - 1)
    ema = lambda hz: np.expm1(-share / hz) / np.expm1(-age / hz)
    cols = lr, ema(s.mom * mom * np.minimum(s.mom_max, np.sqrt(1 + age / 10))), ema(s.second), share + 0 * age, age
    return torch.tensor(np.stack(cols, 1), dtype=torch.float32, device=D)[..., None, None]

class Shards:
    def __init__(g, s, members, rows, kind, share):
        g.s, g.kind = s, kind; c = members[0][1].shape[1]; vocab = kind != "hidden"
        master = torch.cat([m[1] for m in members]).view(-1, rows, c); n = len(master)
        g.o = Owner(s, master, vocab and not s.muon_vocab, s.prank * s.W // 1024, s.ns, s.v_damp if vocab else s.damp, s.v_post if vocab else s.post)
        g.o.is_head = kind == 'head'
        each = lambda i: [m[i] for m in members for _ in range(len(m[1]) // rows)]
        g.rates = torch.tensor(each(2), device=D)[:, None, None]; stage = each(3)
        delay = [DELAY[k] if s.late else 0 for k in stage]; g.delay, g.ids = torch.tensor(delay, device=D), torch.arange(n, device=D)
        g.tab = timing(s, s.T * 4, [MULT[k] for k in stage], delay, 1, 0.01, s.v_mom if vocab else 1)
        g.ring = torch.zeros(5, n, rows, c, device=D, dtype=H)
        g.res = torch.zeros(4 if s.pushes else 1, s.trainers, n, rows, c, device=D, dtype=H)
        g.phase = torch.randint(0, 1000, (4, s.trainers, n, 1, 1), device=D)
        k = (s.W / 1024) ** 2; share = share(n)
        ranks = (torch.minimum(share * 4.19e6, torch.tensor(20000.0)) * k * s.pushes / (rows + 3 * c / 8 + 4))
        g.rank, g.pmax = ranks.clamp(1 * s.W / 1024, rows // 2).to(D)[:, None, None], int(min(rows // 2, max(1, ranks.max().ceil())))
        g.publish = max(1, s.publish // 2) if kind == "head" else s.publish
        prods = (share * 3e6 * k * s.deltas * g.publish / 4 / (4 + rows / 2 + c / 4)).clamp_max(min(rows, c))
        g.prods, g.dmax, g.unspent = prods.to(D)[:, None, None], int(prods.max().ceil()), 0
        g.vel, g.lead, g.pub = torch.zeros_like(master), torch.zeros(n, 1, 1, device=D), master.clone()
        sizes, names = [len(m[1]) for m in members], [m[0] for m in members]
        g.w = dict(zip(names, g.o.served.view(-1, c).split(sizes)))
        g.into = [dict(zip(names, r.flatten(1, 2).split(sizes, 1))) for r in g.res]
    def push(g, t):
        s = g.s; res = g.res[t % len(g.res)]; out = g.ring[t % 5]
        if not s.pushes: torch.sum(res, 0, out=out); res.zero_(); return
        k, n, r, c = res.shape; flat = res.flatten(0, 1)
        keep = torch.arange(g.pmax, device=D)[:, None] + torch.rand(k, n, 1, 1, device=D) < g.rank
        if s.push_every > 1: keep = keep & ((g.phase[t % 4] + t // 4) % s.push_every == 0)
        left = orth(torch.randn(1, g.pmax, c, device=D, dtype=H).expand(k * n, -1, -1) @ flat.mT)[0].to(H)
        right = left @ flat
        left = orth((right / (rms(right) + 1e-20)).to(H) @ flat.mT)[0].to(H) * keep.flatten(0, 1)
        right = noisy(left @ flat, 0.036)
        flat.baddbmm_(left.mT, right, alpha=-1)
        j = lambda x: x.unflatten(0, (k, n)).transpose(0, 1).flatten(1, 2)
        torch.bmm(j(left).mT, j(right), out=out)
        res.mul_((((g.phase[t % 4] + t // 4) % max(1, s.res * g.publish // 4) != 0) * s.res_decay).to(H))
    def step(g, t):
        s, o = g.s, g.o; lr, mrate, srate, share, age = g.tab[t]
        d, size = o.direction(g.ring[(t - g.delay) % 5, g.ids], mrate, srate); size = size * lr * g.rates
        move(o.master, d, 1 - lr * s.wd, size)
        v = -torch.expm1(-share / s.vel); move(g.vel, d, 1 - v, v * size / share)
        if (t + 1) % g.publish: return
        aim = torch.addcmul(o.master, g.vel, g.lead + s.ahead)
        if not s.deltas: o.served.copy_(aim); return
        g.unspent = g.unspent + g.prods; units = g.unspent.floor(); g.unspent = g.unspent - units
        keep = torch.arange(g.dmax, device=D)[:, None] < units
        gap = (aim - g.pub).to(H)
        rw = (o.second / (o.second.mean(1, keepdim=True) + 1e-30) + 0.01) ** 0.25 if o.adam else torch.ones_like(o.second)
        weigh = lambda e: o.scaled(e * rw.to(H), 0.5)[0]
        e = weigh(gap); gram = (e @ e.mT).float(); left = torch.randn(len(e), g.dmax, e.shape[1], device=D)
        for _ in range(3): left = orth(left @ gram)[0]
        left = left * keep; right = (left * rw.mT).to(H) @ gap
        z = rms(right); right = right.sign() * z * torch.where(right.abs() > 0.98 * z, 1.51, 0.453)
        left = left / rw.mT; z = left.abs().amax(-1, keepdim=True) / 7 + 1e-20; left = (left / z).round() * z
        g.pub.baddbmm_(left.mT, right); o.served.copy_(g.pub)
        nrm = lambda x: torch.linalg.vector_norm(x, dim=(1, 2), keepdim=True, dtype=torch.float32)
        before, after = nrm(e), nrm(weigh((aim - g.pub).to(H)))
        behind = (share * g.publish * after / (before - after).clamp_min(1e-20)).clamp_max(s.lead)
        g.lead += 0.25 * (behind - g.lead) * (units > 0)
        if s.leak: o.master.lerp_(g.pub, s.leak * g.publish / 4)

class Run:
    def __init__(m, s):
        m.s = s; torch.manual_seed(s.seed); W = s.W; I, A, E = s.inner * W // 1024, s.heads * 64 * W // 1024, W // 4; R = W // 8
        m.E, m.R, mats = E, R, []
        def mat(name, r, c, std, rate, stage): mats.append((name, uni(r, c, std * c**-0.5), s.r_hid * rate * c**-0.5, stage)); return mats[-1][1]
        for k in range(s.sites):
            for l in range(k * s.pairs, (k + 1) * s.pairs):
                w = mat(f"in{l}", 2 * I, W, s.i_min, s.r_min, k); w[:I] = w[:I] * s.i_z + s.open / W
                mat(f"out{l}", W, I, s.i_mout, s.r_mout, k); mat(f"qk{l}", 2 * A, W, s.i_qk, s.r_qk, k)
                mat(f"v{l}", A, W, s.i_v, s.r_vo, k); mat(f"o{l}", W, A, s.i_o, s.r_vo, k)
            mat(f"down{k}", E, W, 1, s.r_lat, k); mat(f"gate{k}", max(R, 32), W, 2**-0.5, s.r_gate * min(1, (16 + s.X // 16) / max(R, 32)) ** 0.5, k)
            mat(f"up{k}", W, E, s.i_up, s.r_lat, k + 1)
        by = {}
        for x in mats: by.setdefault(x[1].shape[1], []).append(x)
        rows = {c: 2 ** int(math.log2(R * W / c)) for c in by}; count = sum(len(x[1]) // rows[c] for c in by for x in by[c])
        hid = (1 - s.vocab_share) / count * s.pairs * s.sites / 8
        m.groups = [Shards(s, by[c], rows[c], "hidden", lambda n: torch.full((n,), hid)) for c in by]
        def need(part):
            def f(n):
                x = 2.0 ** (-s.octave * torch.log2(1 + torch.arange(n) * R // 256).floor()); return x / x.sum() * part * s.vocab_share * (1024 / W) * s.V / 32768
            return f
        emb, head = uni(s.V, W, 1), uni(s.V, W, 1)
        if s.tie: head = emb.flip(1)
        m.groups.append(Shards(s, [("emb", emb * s.i_emb + s.i_mean, s.r_emb, 0)], R, "emb", need(1 - s.head_share)))
        m.groups.append(Shards(s, [("head", head * (s.i_head * W**-0.5), s.r_head * W**-0.5, 4)], R, "head", need(s.head_share)))
        m.w = {k: v for g in m.groups for k, v in g.w.items()}
        L = s.sites * s.pairs; m.taps = torch.zeros(L, 4, I, device=D)
        for i, lag in enumerate((1, 2, 1, 3, 1, 2, 1, 0)): m.taps[:, 3 - lag, i::8] = s.tap
        m.bias = torch.zeros(s.V // 2048, 1, 2048, device=D); m.taps.requires_grad_(); m.bias.grad = torch.zeros_like(m.bias)
        m.vec = [SimpleNamespace(p=p, m=torch.zeros_like(p), v=torch.zeros_like(p), ring=torch.zeros(5, *p.shape, device=D), ids=torch.arange(len(st), device=D),
            delay=torch.tensor([DELAY[k] * s.late for k in st], device=D), tab=timing(s, s.T * 4, [MULT[k] for k in st], [DELAY[k] * s.late for k in st], 1, 0.01, 1))
            for p, st in ((m.taps, [l // s.pairs for l in range(L)]), (m.bias, [4] * len(m.bias)))]
        m.x, m.xring, m.xtab, m.xdelay = [], [], [], [2 * s.late, 2 * s.late, 0, 0]
        pr = s.x_prank * W // 1024
        for k in range(s.sites):
            m.x.append([Owner(s, uni(s.X * s.hid, E, s.i_xi * E**-0.5).view(s.X, s.hid, E), False, pr, s.x_ns, s.damp, s.post),
                        Owner(s, uni(s.X * E, s.hid, s.i_xo * s.hid**-0.5).view(s.X, E, s.hid), False, pr, s.x_ns, s.damp, s.post)])
            for o in m.x[-1]: o.served.requires_grad_(); o.queue = []
            m.xtab.append(timing(s, s.T * 4, [min(X_MULT[k], 4 / s.x_every * 1.5)], [m.xdelay[k] * s.x_every // 2], s.x_every, 5632 / 3100, s.x_mom))
        m.route_bias = torch.zeros(s.sites, s.X, device=D); m.load = torch.zeros_like(m.route_bias)

    def experts(m, x, gate, k, train, weights):
        s, N = m.s, len(x); X = s.X
        with torch.no_grad():
            gate_ = gate.float(); key = (gate_[:, 16:16 + X // 16, None] + gate_[:, None, :16]).sigmoid().flatten(1) + m.route_bias[k] / 8
            if s.group > 1:
                by = key.view(N, -1, s.group); a, at = by.max(-1, keepdim=True)
                best = (a[..., 0] + by.scatter(-1, at, -9.0).amax(-1)).topk(s.visits, -1).indices
                key = by.masked_fill(torch.ones_like(a[..., 0], dtype=torch.bool).scatter_(1, best, False)[..., None], -9).flatten(1)
            chosen = key.topk(8, -1, sorted=False).indices; flat = chosen.flatten()
            count = torch.zeros(X, device=D, dtype=torch.long).scatter_add_(0, flat, torch.ones_like(flat))
            padded = (count // 16 + 1) * 16; ends = padded.cumsum(0); ex, order = flat.short().sort(); M = N * 8 + X * 16
            place = torch.empty_like(flat); place[order] = torch.arange(N * 8, device=D) + (ends - padded - count.cumsum(0) + count)[ex.long()]
            offs = ends.int(); offs[-1:].fill_(M)
            index = torch.zeros(M, device=D, dtype=torch.long); index[place] = torch.arange(N * 8, device=D) // 8
            live = torch.zeros(M, 1, device=D, dtype=H).index_fill_(0, place, 1); place = place.view(N, 8)
            draw = torch.rand(N, X // s.group, device=D).gather(1, chosen // s.group) if train else torch.ones(N, 8, device=D)
            heard = (1 - draw < s.awaited).to(H)
            if train: m.load[k] += count
        w = (gate.gather(1, chosen % 16) + gate.gather(1, 16 + chosen // 16)).float().sigmoid() * (draw >= s.lost)
        if train and s.awaited < 1: w = Wire.apply(w, lambda v: v.clone(), lambda g: g)
        w = s.scale * w / (w.sum(1, keepdim=True) + 1e-9)
        if train and s.awaited < 1: w = Wire.apply(w, lambda v: v.clone(), lambda g: g * heard)
        if train and s.bits: x = Wire.apply(x, lambda v: noisy(v, 0.036), lambda v: noisy(v, 0.57))
        a = gmm(Gather.apply(x, index, live, (place, heard[..., None])), weights[0].mT, offs)
        if train and s.int8 > 1: a = Wire.apply(a, lambda v: v.clone(), q8)
        a = relu2(a)
        if train and s.int8: a = Wire.apply(a, q8, lambda v: v)
        y = (Ungather.apply(gmm(a, weights[1].mT, offs), place) * w.to(H)[..., None]).sum(1)
        return Wire.apply(y, lambda v: noisy(v, 0.036), lambda v: noisy(v, 0.133)) if train and s.bits else y

    def loss(m, win, t=None, xw=None):
        s, train = m.s, t is not None; B = len(win)
        into = {k: v for g in m.groups for k, v in g.into[(t or 0) % len(g.into)].items()}
        lin = lambda name, x: Lin.apply(x, m.w[name], into[name], s.int8 * train)
        span, mask = s.ctx, None
        if train and t < 4 * s.short_for: span = s.short * 2 ** int(math.log2(s.ctx / s.short) * t / 4 / s.short_for * s.grow)
        if train and t < 4 * s.alibi:
            gap = torch.arange(span)[:, None] - torch.arange(span); n = s.heads * s.W // 1024
            mask = (-gap * 2.0 ** (-3 - 4 * torch.arange(n) / n)[:, None, None] * (1 - t / 4 / s.alibi) ** 2).masked_fill(gap < 0, -math.inf).to(H)[None]
        tokens = win[:, :-1].flatten(); h = first = m.w["emb"][tokens].requires_grad_()
        for k in range(s.sites):
            for l in range(k * s.pairs, (k + 1) * s.pairs):
                h = h + lin(f"out{l}", mamba(lin(f"in{l}", norm(h)).view(B, s.ctx, -1), m.taps[l].clone()).flatten(0, 1))
                x = norm(h); heads = lambda v: v.view(-1, span, v.shape[-1] // 64, 64).transpose(1, 2)
                y = F.scaled_dot_product_attention(*heads(lin(f"qk{l}", x)).chunk(2, 1), heads(lin(f"v{l}", x)), attn_mask=mask, is_causal=mask is None)
                h = h + lin(f"o{l}", y.transpose(1, 2).reshape(len(h), -1))
            x = norm(h)
            if s.r_x: h = h + lin(f"up{k}", m.experts(lin(f"down{k}", x), lin(f"gate{k}", x), k, train, xw[k] if xw else [o.served for o in m.x[k]]))
        x = norm(h)
        with torch.no_grad():
            head = (m.w["head"] + m.bias.view(-1, 1) * (2 / s.W)).to(H); xd = q8(x.detach()) if s.int8 and train else x.detach()
            losses, g = entropy(xd @ head.T, win[:, 1:].flatten())
            if not train: return losses.mean()
            n = s.trainers; into["head"].baddbmm_(g.unflatten(0, (n, -1)).mT, xd.unflatten(0, (n, -1)))
            m.bias.grad += (xd.sum(1)[None] @ g).view_as(m.bias); dx = g @ head; del g
        x.backward(dx)
        into["emb"].view(-1, s.W).index_add_(0, torch.arange(len(tokens), device=D) // (len(tokens) // n) * s.V + tokens, first.grad)
        return losses.mean()

    @torch.no_grad()
    def learn(m, t):
        s = m.s
        for g in m.groups: g.push(t); g.step(t)
        for v in m.vec:
            v.ring[t % 5] = v.p.grad; v.p.grad.zero_(); g = v.ring[(t - v.delay) % 5, v.ids]; lr, mr, sr, _, age = v.tab[t]
            v.m.lerp_(g, mr); v.v.lerp_(g * g, sr); u = v.m.lerp(g, s.nest)
            u = u / torch.maximum(v.v.sqrt() + s.eps * v.v.mean((1, 2), keepdim=True).sqrt() + 1e-15, u.abs())
            v.p -= lr * u * (s.r_taps if v.p is m.taps else (s.r_bias / (1 + age / 4)).clamp_min(0.05))
        if not s.r_x: return
        gain = s.balance * max(1, 4 * 2 ** (-t / 36)) / 4
        m.route_bias -= gain * ((m.load / m.load.mean(1, keepdim=True) + 0.25) / 1.25).log(); m.spread = m.load.std() / m.load.mean(); m.load.zero_()
        if (t + 1) % s.x_every: return
        for k in range(s.sites):
            lr, mr, sr, share, _ = m.xtab[k][t]
            for o in m.x[k]:
                o.queue.append(o.served.grad); o.served.grad = None
                if len(o.queue) <= m.xdelay[k] // 2: continue
                d, size = o.direction(o.queue.pop(0), mr, sr); size = size * lr * s.r_x * d.shape[-1] ** -0.5
                move(o.master, d, 1 - lr * s.wd, size)
                aim = o.master - d * (size * s.x_ahead / share) if s.x_ahead else o.master
                if s.coarse: rounded(o.served.data, aim, s.coarse * rms(o.master[:, :16].flatten(1))[..., None])
                else: o.served.data.copy_(aim)

DATA = {}; torch.set_flush_denormal(True)
def data(name):
    if name not in DATA: DATA[name] = torch.from_numpy(np.fromfile(f"{name}.u16", np.uint16).astype(np.int32)).to(D)
    return DATA[name]

def train(name, until):
    s = settings(name); began = time.time(); m = Run(s); text, held = data(s.text), data(s.text + "-held")
    span = torch.arange(s.ctx + 1, device=D); cut = lambda text, at: text[at[:, None] + span].long() % s.V
    starts = torch.randint(0, len(text) - s.ctx - 1, (s.T * 4, s.micros, s.micro), generator=torch.Generator().manual_seed(s.seed)).to(D)
    tests = torch.linspace(0, len(held) - s.ctx - 2, s.tests, device=D).long().view(-1, s.micro)
    unit = {"train": 2.5606, "small": 2.2047, "small4": 2.0191}.get(s.text, 1)
    score = lambda xw=None: round(torch.stack([m.loss(cut(held, at), xw=xw) for at in tests]).mean().item() / unit, 4)
    copy = lambda: [[o.served.detach().clone().requires_grad_() for o in pair] for pair in m.x]
    out, old, curve = dict(name=name, live=[], saved=[]), copy(), []
    for t in range(s.T * 4):
        for at in starts[t]: curve.append(m.loss(cut(text, at), t))
        m.learn(t)
        if (t + 1) % (4 * s.every) == 0:
            out["live"].append(score()); out["saved"].append(score(old) if t == s.T * 4 - 1 else 0); old = copy()
            if not CUDA: open(f"partial-{os.getpid()}.json", "w").write(json.dumps(out) + "\n")
            if not out["live"][-1] < 3.2 * 2.535 / unit and CUDA or time.time() > until: break
    out["train"] = [round(c.mean().item() / unit, 3) for c in torch.stack(curve).split(16 * s.micros * max(1, s.T // 36))]
    out["lag"] = [round(((g.o.master - g.o.served).norm() / g.o.master.norm()).item(), 2) for g in m.groups]
    out["size"] = [round(g.o.master.std().item() * (1 if g.kind == "emb" else g.o.master.shape[-1] ** 0.5), 2) for g in m.groups]
    out["spread"], out["s"] = round(float(getattr(m, "spread", 0)), 2), round(time.time() - began)
    out["gb"] = round(torch.cuda.max_memory_allocated() / 1e9) if CUDA else 0
    return out

if __name__ == "__main__":
    out = train(sys.argv[1], math.inf); os.remove(f"partial-{os.getpid()}.json")
    with open("results.jsonl", "a") as f: print(json.dumps(out, separators=(",", ":")), file=f)
