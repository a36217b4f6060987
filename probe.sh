#!/bin/bash
# probe.sh BIN ARGS...: the headline, with the nodes' histograms over its measured part
bin=$1; shift; export TMPDIR=${TMPDIR:-/dev/shm}; d=$(mktemp -d); export PROBE_DIR=$d/p; mkdir $d/p; : > $d/log
${GEN:-$bin} bench headline --seed 1 --out $d/out --binary $bin --seconds ${SECS:-15} "$@" > $d/log 2>&1 &
b=$!
until grep -q '^steady at' $d/log || ! kill -0 $b 2>/dev/null; do sleep 0.2; done; sleep 0.5; cp -r $d/p $d/a; python3 - $b $((${SECS:-15}-2)) <<'P'
import sys,time,glob,collections
b=sys.argv[1]
kids=[p for t in glob.glob(f'/proc/{b}/task/*/children') for p in open(t).read().split()]
def snap():
    T=collections.Counter()
    for p in [b]+kids:
        role='gen' if p==b else open(f'/proc/{p}/cmdline').read().split('\0')[1][:4]
        for t in glob.glob(f'/proc/{p}/task/*'):
            try: c=open(t+'/comm').read().strip()[:4]; r,w,_=open(t+'/schedstat').read().split()
            except: continue
            k=role+(':'+c if role=='node' else ''); T[k,0]+=int(r); T[k,1]+=int(w)
    return T
a=snap(); R=[]; t0=time.time()
while time.time()-t0<int(sys.argv[2]):
    time.sleep(.01); R.append(int(open('/proc/loadavg').read().split()[3].split('/')[0]))
z=snap(); S=(time.time()-t0)*1e9; R.sort()
print('runnable',*[R[int(len(R)*p)] for p in(.5,.75,.9,.97,.995)],'run/wait',*[f'{k} {(z[k,0]-a[k,0])/S:.1f}/{(z[k,1]-a[k,1])/S:.2f}' for k,i in z if i==0 and z[k,0]-a[k,0]>S/20])
P
cp -r $d/p $d/b; wait
grep -E '^(all q|node cores|indexer cores|wrong|generator l|Error|error)' $d/log | tr -s ' '
python3 - $d $((${SECS:-15}-2)) <<'P'
import sys,glob,collections
T=collections.defaultdict(lambda:[0]*129); S=int(sys.argv[2])
for s,k in (('a',-1),('b',1)):
    for f in glob.glob(f'{sys.argv[1]}/{s}/*.h'):
        for l in open(f):
            n,*v=l.split(); T[n]=[a+k*int(b) for a,b in zip(T[n],v)]
for n,v in sorted(T.items()):
    c=sum(v[1:])
    def q(p):
        a=0
        for i,x in enumerate(v[1:]):
            a+=x
            if a>=p*c: return round(2**((i+.5)/4))
    if c and n in ('brief-run','brief-wait','router','task-wait','slow-run'): print(n,f'{c//S}/s {v[0]/1e9/S:.2f}c',*[q(p) for p in (.5,.9,.99,.999,1)])
P
rm -rf $d
