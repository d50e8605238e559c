#!/usr/bin/python3
import sys,json,re,glob,os,datetime,collections as C,statistics as st
sys.path.insert(0,os.path.dirname(os.path.abspath(__file__))); from an import *
out=sys.argv[1]; t0=None; moves=[]
for m in messages(out+'/events.pb.gz'):
    if t0 is None:
        if m[0]==0x12:t0=fields(fields(m)[2])[1]/1e6
        continue
    if m[0]!=0x1a:continue
    c=fields(fields(m)[3]);rq=fields(c[6])
    if 6 in rq:
        mv=fields(fields(c.get(7,b'')).get(6,b''))
        if mv.get(1)==1: moves.append((c[3]/1e6-t0,(c[5]-c[3])/1e6,c[2].decode(),[v for v in fields(rq[6]).values() if isinstance(v,bytes) and re.fullmatch(b'z\d\d',v)][0].decode(),mv))
R=[]
for fn in glob.glob(out+'/logs/*')+glob.glob(out+'/cluster/logs/*'):
    for l in open(fn,errors='replace'):
        if '"debug"' in l: continue
        try:j=json.loads(l);t=datetime.datetime.fromisoformat(j['time'].replace('Z','+00:00')).timestamp()-t0
        except Exception:continue
        if t>0:R.append((t,os.path.basename(fn)[:-4],j['message']))
R.sort(); li={};rj=[];cp={};cs=[];last={};again=0
for t,w,m in R:
    if 'listens on' in m: li[w]=t; cp.pop(w,None)
    elif 'leads in term' in m and w in li: rj.append(t-li.pop(w))
    elif m.startswith('copying'): cp.setdefault(w,t); again+=t-last.get(w,-9)<3
    elif m.startswith('copied') and w in cp: cs.append(t-cp.pop(w)); last[w]=t
d=lambda a:'%d %.1f %.1f'%(len(a),st.median(a),max(a)) if a else ''
print('rejoin',d(rj),'copies',d(cs),'again',again)
S=[json.loads(l) for l in open(out+'.samples')]; P=C.defaultdict(C.Counter); Wk=C.Counter()
for s in S[1:]:
    for k,v in s[1].items():
        w,b,th=k.split('|'); g=('drill' if w.startswith('drill') else 'sink' if w.startswith('sink') else 'wrk' if 'worker' in w else 'zone')+('R' if int(b)>5 else '')
        P[g][th]+=v[0]/1e9; Wk[g]+=v[2]
print('secs %.0f moves %d'%(S[-1][0]-S[0][0],len(moves)))
for k in sorted(P): print(k,'%.0f w%dk'%(sum(P[k].values()),Wk[k]/1000),' '.join('%s=%.0f'%(a[:2]+a[-3:] if a.startswith('rocks') else a[:5],b) for a,b in P[k].most_common(8) if b>=2))
lat=sorted(m[1] for m in moves); late=[m for m in moves if m[1]>lat[int(.99*len(lat))]]
print('late at',C.Counter(int(m[0]) for m in late).most_common(6),'from',C.Counter(m[2] for m in late).most_common(3),'to',C.Counter(m[3] for m in late).most_common(3))
T=[fields(v) for m in late for k,v in m[4].items() if isinstance(v,bytes) and v[:1] in(b'\x08',b'\x10',b'\x18')]
if T: print('stages',[round(st.mean(x.get(i,0) for x in T)) for i in range(1,7)],'of',round(1000*st.mean(m[1] for m in late)))
print(C.Counter(re.sub(r'\S*\d\S*','N',m)[:42] for t,w,m in R if re.search('handing|try again|dropp|gRPC|cold',m)).most_common(4))
print([(round(t),w[-1],m[:7]) for t,w,m in R if w.startswith('sink') and re.search('Leading|listens|copied|copying|Warmed',m)][:14])
if late:
  z=C.Counter([m[2] for m in late]+[m[3] for m in late]).most_common(1)[0][0]
  print(z,' '.join('%d:%s:%s'%(t,w[-1],m.split()[0][:6] if 'listens' not in m else 'up') for t,w,m in R if w.startswith(z+'-r') and re.search('^Leading|listens|copied|copying|handing|No longer',m))[:350])
print('hand',' '.join('%d%s'%(t,''.join(re.findall(r'\[(.*?)\]',m)).replace(' ','').replace('0.','.')) for t,w,m in R if 'handing over' in m)[:450])
