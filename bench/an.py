#!/usr/bin/python3
import sys,json,zlib,re,glob,collections as C,datetime,os
if __name__=="__main__": out=sys.argv[1]; W=int(sys.argv[2]) if len(sys.argv)>2 else 6
def fields(b):
    i=0;n=len(b);r={}
    while i<n:
        k,i=vi(b,i);t=k&7
        if t==0:v,i=vi(b,i)
        elif t==2:l,i=vi(b,i);v=b[i:i+l];i+=l
        elif t==1:v=b[i:i+8];i+=8
        else:v=b[i:i+4];i+=4
        r[k>>3]=v
    return r
def vi(b,i):
    x=b[i]
    if x<128:return x,i+1
    v=s=0
    while True:
        x=b[i];i+=1;v|=(x&127)<<s;s+=7
        if x<128:return v,i
def messages(path):
    raw=open(path,'rb').read();b=b''
    while raw:
        d=zlib.decompressobj(31);b+=d.decompress(raw);raw=d.unused_data
    i=0
    while i<len(b)-10:
        l,i=vi(b,i)
        if i+l>len(b):return
        yield b[i:i+l];i+=l
if __name__=='__main__':
  t0=None;moves=[];pays=[]
  for m in messages(out+'/events.pb.gz'):
    if t0 is None:
        if m[0]==0x12:t0=fields(fields(m)[2])[1]/1e6
        continue
    if m[0]!=0x1a:continue
    c=fields(fields(m)[3]);rq=fields(c[6])
    if 6 in rq:
        rp=fields(c.get(7,b''));mv=fields(rp.get(6,b''))
        moves.append((c[3]/1e6-t0,c.get(5,0)/1e6-t0,mv.get(1,0),fields(mv.get(5,b'')),c[2].decode(),fields(rq[6])))
  def q(a,p):a=sorted(a);return a[min(len(a)-1,int(p*len(a)))] if a else 0
  logs=C.defaultdict(C.Counter);kinds=C.Counter()
  for fn in glob.glob(out+'/logs/*')+glob.glob(out+'/cluster/logs/*'):
    for l in open(fn,errors='replace'):
        try:j=json.loads(l);t=datetime.datetime.fromisoformat(j['time'].replace('Z','+00:00')).timestamp()-t0;msg=j['message']
        except Exception:continue
        if t<0:continue
        kinds[re.sub(r'\S*\d\S*','N',msg)[:90]]+=1
        for k,p in(('elect','leads in term'),('hand','handing over')):
            if p in msg:logs[int(t//W)][k].__class__;logs[int(t//W)][k]+=1
  S=[json.loads(l) for l in open(out+'.samples')]
  def cls(k):
    who,born,th=k.split('|');site,pr=who.split('/')
    if site=='drill':return'drill'
    if 'Compiler' in th:return 'sjit' if site=='sink' else 'jit'
    if th=='practice':return'prac'
    if th in('java','main') or 'preload' in th:return'start'
    if th.startswith(('VM Th','GC ','G1 ')):return'gc'
    if 'rocks' in th or th.startswith(('background','writer')):return'rocks'
    if site.startswith('sink'):return'sink'
    if 'worker' in pr:return'wrk'
    if th in('loop','turns'):return'loop'
    if 'udp' in th.lower() or 'quic' in th:return'udp'
    return'other'
  cols='loop udp sink wrk drill sjit jit prac start gc rocks other'.split()
  cpu=C.defaultdict(C.Counter);dur=C.Counter();tot=C.Counter()
  for a,b in zip(S,S[1:]):
    w=int(((a[0]+b[0])/2-t0)//W);dur[w]+=b[0]-a[0]
    d=[y-x for x,y in zip(a[2],b[2])];cpu[w]['idle']+=(d[3]+d[4])/100;cpu[w]['steal']+=d[7]/100;cpu[w]['busy']+=(d[0]+d[1]+d[2]+d[5]+d[6])/100
    for k,v in b[1].items():
        c=cls(k);cpu[w][c]+=v[0]/1e9;tot[c+':'+k.split('|')[2]]+=v[0]/1e9;cpu[w]['mine']+=v[0]/1e9
        if c=='loop':cpu[w]['lw']+=v[1]/1e9;cpu[w]['ls']+=v[2]
  print('t done p50 p99 serve sink jit prac restart idle steal slow')
  for w in sorted(dur)[:11]:
    if w<0:continue
    due=[m for m in moves if int(m[0]//W)==w];dn=[m for m in moves if int(m[1]//W)==w and m[2]==1];c=cpu[w];D=dur[w]
    lat=[m[1]-m[0] for m in due if m[2]==1]
    print(w*W,int(len(dn)/W),'%.2f %.2f'%(q(lat,.5),q(lat,.99)),*['%.1f'%(sum(c[k] for k in ks.split())/D) for ks in('loop udp wrk other','sink','jit sjit','prac','start','idle','steal')],'%.1f'%(1+c['lw']/max(1e-9,c['loop'])))
  lat=[1000*(m[1]-m[0]) for m in moves if m[2]==1]
  print(dict(C.Counter(m[2] for m in moves)),'p50 %d p90 %d p99 %d max %d'%(q(lat,.5),q(lat,.9),q(lat,.99),q(lat,1)),'end %.0f'%(S[-1][0]-t0))
  k=lambda p:sum(v for m,v in kinds.items() if p in m)
  print('leading',k('Leading'),'handover',k('handing over'),'stalled',k('is stalled'),'cold',k('sink has restarted'))
  T=sum(cpu.values(),C.Counter());print('cpu-s',*['%s=%d'%(c,T[c]) for c in cols])
