import sys,os,json,re,glob,pathlib,collections as C,importlib.machinery as M
B=os.path.dirname(os.path.abspath(__file__)); sys.path.insert(0,B); from an import *
T=M.SourceFileLoader('tt',B+'/../lab/benchmarks/time-table').load_module()
out=sys.argv[1]; r=json.load(open(out+'/report.json')); d=r['drains'][0]
q=lambda a,p:round(T.rank(list(a),p) or 0)
print('viol',r['violation_count'],'prob',[p[:40] for p in r['problems'][:2]],'s %.1f share %.1f'%(d['seconds'],100*(d.get('uplink_share') or 0)),'stop',[round(v['p99']) for v in d['blackout_over_floor_ms'].values()],'late',[round(d['lateness_ms'][k]) for k in('p99','max')],'oth',[round(d['other_moves_over_floor_ms'][k]) for k in('p50','p99')],'wr %.1f'%(r['cost'].get('written_bytes_per_state_byte') or 0),list(d.get('waited_for',{}).items()),[c['all_paid_ms'] for c in r.get('cut_offs',[])])
order=next(j for j in map(json.loads,open(out+'.jsonl')) if j['op']=='drain'); ms=d['seconds']*1000; zero=None; moves=[]
if 'begun_ms' in r: zero=r['begun_ms']+order['at_ms']
for m in messages(out+'/events.pb.gz'):
    if m[0]==0x12 and zero is None: zero=fields(fields(m)[2])[1]/1e3+order['at_ms']
    if m[0]!=0x1a or zero is None: continue
    c=fields(fields(m)[3]);rq=fields(c[6])
    if 6 in rq and 0<c[3]/1e3-zero<ms: moves.append((c[3]/1e3-zero,(c.get(5,0)-c[3])/1e3,c[2].decode(),[v for v in fields(rq[6]).values() if isinstance(v,bytes) and re.fullmatch(rb'z\d\d',v)][0].decode()))
W=max(2000,int(ms/16000+1)*1000)
def series(a,f): return ' '.join(str(f(v)) for k,v in T.group(a,lambda x:int(x[0]//W)).items() if k>=0)
try:
    base={k:q((m[1] for m in v),.05) for k,v in T.group(moves,lambda m:m[2:]).items()}
    o=[(m[0],m[1]-base[m[2:]],m[2],m[3]) for m in moves]
    print('W',W,'oth',series(o,lambda v:q((x[1] for x in v),.99)),'from',[q((x[1] for x in v),.99) for v in T.group(o,lambda x:x[2]).values()],'to',[q((x[1] for x in v),.99) for v in T.group(o,lambda x:x[3]).values()])
except Exception as e: print(e)
if os.path.exists(out+'/drained.csv.gz'):
    run=T.Run(pathlib.Path(out),[pathlib.Path(out+'/logs')]); J=[j for j in run.jobs if j.at['start'] is not None]; S=run.stop_over_floor_ms
    row=lambda js:' '.join(str(x).replace(' ','').replace(',','') for i,x in enumerate(T.phases_row(run,js)) if i not in(5,6))
    print('all',row(J))
    for to,js in T.group(J,lambda j:j.to).items(): print(to,2*js[0].one_way_ms,'%dM'%(sum(j.bytes for j in js)/1e6),row(js))
    print('slow',row(sorted(run.timed,key=S)[-len(run.timed)//100:]))
    if os.environ.get('SEC'): W0,W=W,1000
    print('p99',series([(j.stopped,S(j)) for j in J],lambda v:q((x[1] for x in v),.99)))
    print('p50',series([(j.stopped,S(j)) for j in J],lambda v:q((x[1] for x in v),.5)))
    print('Mb',series([(j.done,j.bytes) for j in J],lambda v:round(sum(x[1] for x in v)*8/1000/W)))
    if os.environ.get('SEC'): W=W0
    print('kj/s',series([(j.done,1) for j in J],lambda v:round(len(v)/W)))
who=dict(l.split() for l in open(out+'.pids')); G={}
for f in glob.glob(out+'.gc/*'):
    p=[(float(m[2]),int(m[1])-zero) for m in(re.match(r"\[(\d+)ms\].* Pause .* ([\d.]+)ms$",l) for l in open(f)) if m and 0<int(m[1])-zero<ms]
    if p: G[who.get(os.path.basename(f),'?')]=p
sh=lambda w:w.replace('/replica-','r').replace('/worker-','w').replace('z0','z')
print('gc n,sum,max@',' '.join('%s:%d,%d,%d@%d'%(sh(w),len(p),sum(x[0] for x in p),max(p)[0],max(p)[1]/1000) for w,p in sorted(G.items(),key=lambda x:-sum(y[0] for y in x[1]))[:7]),'max',[(sh(w),int(max(p)[0])) for w,p in sorted(G.items(),key=lambda x:-max(x[1])[0])[:2]])
S=[s for s in map(json.loads,open(out+'.samples')) if 0<s[0]*1000-zero<ms]; D=S[-1][0]-S[0][0]
P=C.defaultdict(lambda:[0,0]); K=C.Counter()
for s in S[1:]:
    for k,v in s[1].items():
        w,b,th=k.split('|'); x=P[sh(w)+':'+th[:8]]; x[0]+=v[0]/1e7/D; x[1]+=v[1]/1e7/D; K['drill' if 'drill' in w else 'jit' if 'Compiler' in th else 'gc' if re.match('GC |G1 |VM T',th) else 'rocks' if 'rocks' in th else 'wrk' if 'worker' in w else 'sink' if 'sink' in w else 'zone']+=v[0]/1e9/D
print('thr',' '.join('%s=%d+%d'%(k,*v) for k,v in sorted(P.items(),key=lambda x:-sum(x[1]))[:9]))
print('cores',' '.join('%s=%.1f'%x for x in K.most_common()),'idle',' '.join('%d'%((b[2][3]+b[2][4]-a[2][3]-a[2][4])/100/(b[0]-a[0])) for a,b in zip(S,S[1:])),'steal %.1f'%((S[-1][2][7]-S[0][2][7])/100/D))
try:
    i=max(range(len(S[0][3])),key=lambda i:int(S[-1][3][i][6])); g=lambda a,b,k:int(b[3][i][k])-int(a[3][i][k])
    print('wms',' '.join('%.0f'%(g(a,b,7)/max(1,g(a,b,4))) for a,b in zip(S,S[1:])),'MB/s %d'%(g(S[0],S[-1],6)/2000/D),'busy %d'%(g(S[0],S[-1],9)/10/D))
except Exception as e: print(e)
