"""Sums up the trace of knobs.patch: lanes.py TRACE [the configurations to show in detail]."""
import sys,collections
rows=[l.split() for l in open(sys.argv[1])]
mode=sys.argv[2:] 
by=collections.defaultdict(list)
for r in rows:
    if len(r)==15: by[int(r[0])].append(r)
H='limit lag use cwait | inC inA inR inS | wC wA wR wS'
print(H)
def fmt(rs,f=lambda v:sum(v)/len(v)): return ' '.join('%5.0f'%f([float(r[i]) for r in rs]) if i!=4 else '%5.1f'%f([float(r[i]) for r in rs]) for i in range(3,15))
for n,rs in by.items():
    t0=min(int(r[1]) for r in rs)
    print('config',n, fmt(rs))
    if str(n) in mode:
        for s in range(0,9):
            x=[r for r in rs if (int(r[1])-t0)//500==s]
            if x: print('  t%.1f'%(s/2),fmt(x),' MAX',fmt(x,max))
        for lane in sorted({r[2] for r in rs}):
            x=[r for r in rs if r[2]==lane and int(r[1])-t0>3000]
            if x: print('  %6s'%lane,fmt(x))
