#!/usr/bin/python3
# sample.py OUT CMD... : runs the drill, samples threads; stops at "Fetching" unless FULL
import os,sys,time,re,json,subprocess,threading,signal
out=sys.argv[1]; p=subprocess.Popen(sys.argv[2:],stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True)
marks={}; t00=time.time()
ALL=sorted(os.sched_getaffinity(0))
def pin(n):
    if not n: return
    for pid in [str(os.getpid())]+[x for x in os.listdir('/proc') if x.isdigit()]:
        try:
            if int(pid)==os.getpid() or (out in open(f'/proc/{pid}/cmdline').read()):
                for t in os.listdir(f'/proc/{pid}/task'):
                    try: os.sched_setaffinity(int(t),ALL[:int(n)])
                    except OSError: pass
        except OSError: pass
PERF=[float(x) for x in os.environ.get('PERF','').split()]; perf=None
def mine_pids():
    r=[]
    for x in os.listdir('/proc'):
        try:
            c=open(f'/proc/{int(x)}/cmdline').read()
            if out in c and c.split('\0')[0].endswith('java'): r.append(x)
        except (OSError,ValueError): pass
    return r
def rd():
    with open(out+'.txt','w') as f:
        for l in p.stdout:
            f.write('%.1f %s'%(time.time()-t00,l)); f.flush()
            if 'Issuing' in l: marks['go']=time.time(); pin(os.environ.get('PIN'))
            if 'Fetching' in l: marks['end']=time.time(); pin(os.environ.get('PIN') and '32')
th=threading.Thread(target=rd,daemon=True); th.start()
procs={}; last={}; names={}
f=open(out+'.samples','w')
while p.poll() is None:
    now=time.time()
    if PERF and 'go' in marks and not perf and now-marks['go']>PERF[0]:
        perf=subprocess.Popen(['perf','record','-q','-g','-e','cpu-clock','-F',os.environ.get('HZ','79'),'-m','256','-o',out+'.perf']+(['-a'] if os.environ.get('ALONE') else ['-p',','.join(mine_pids())])+['--','sleep',str(PERF[1])])
    if ('end' in marks and not os.environ.get('FULL')) or ('go' in marks and now-marks['go']>float(os.environ.get('CUT',9999))):
        if PERF:
            pin(len(ALL))
            subprocess.run(['xargs','-P16','-I{}','timeout','20',os.environ['JAVA_HOME']+'/bin/jcmd','-J-XX:TieredStopAtLevel=1','{}','Compiler.perfmap'],input='\n'.join(mine_pids()),text=True,stdout=subprocess.DEVNULL,stderr=subprocess.DEVNULL)
        p.terminate(); break
    if now-t00>float(os.environ.get('LIMIT',420)): p.terminate(); break
    if 'go' in marks and 'end' not in marks:
        agg={}
        for pid in os.listdir('/proc'):
            if not pid.isdigit(): continue
            try:
                if pid not in procs:
                    c=open(f'/proc/{pid}/cmdline').read()
                    if out not in c or not c.split('\0')[0].endswith('java'): continue
                    m=re.search(r'--dir=\S*?/([^/\0]+)/([^/\0]+)\0',c)
                    procs[pid]=(m.group(1)+'/'+m.group(2) if m else 'drill/drill', round(now-marks['go']))
                for tid in os.listdir(f'/proc/{pid}/task'):
                    try:
                        fd=os.open(f'/proc/{pid}/task/{tid}/schedstat',0); v=[int(x) for x in os.read(fd,99).split()]; os.close(fd)
                        if tid not in names or names[tid]=='java': names[tid]=re.sub(r'[-#\d]+$','',open(f'/proc/{pid}/task/{tid}/comm').read().strip())
                    except (OSError,ValueError): continue
                    o=last.get(tid,(0,0,0)); last[tid]=v
                    if v[0]>o[0]:
                        a=agg.setdefault('%s|%d|%s'%(*procs[pid],names[tid]),[0,0,0])
                        for i in range(3): a[i]+=v[i]-o[i]
            except OSError: pass
        cpu=[l.split() for l in open('/proc/stat') if re.match(r'cpu\d',l)]
        mine=os.sched_getaffinity(0)
        st=[sum(int(c[i]) for c in cpu if int(c[0][3:]) in mine) for i in range(1,9)]
        f.write(json.dumps([now,agg,st])+'\n'); f.flush()
        time.sleep(1.5-time.time()%1.5+.01 if os.environ.get("ALIGN") else max(.2,3-(time.time()-now)))
    else: time.sleep(.2)
try: p.wait(20)
except Exception: p.kill()
json.dump(procs,open(out+'.procs','w'))
