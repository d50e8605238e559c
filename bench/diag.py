#!/usr/bin/python3
# Counts a second, threads' run and wait time, and profiles.
import sys,json,re,glob,os,subprocess,collections as C
sys.path.insert(0,os.path.dirname(os.path.abspath(__file__))); from an import *
out=sys.argv[1]; W=20
for m in messages(out+'/events.pb.gz'):
    if m[0]==0x12:t0=fields(fields(m)[2])[1]/1e6;break
N=C.defaultdict(C.Counter)
for fn in glob.glob(out+'/logs/*')+glob.glob(out+'/cluster/logs/*'):
    b=os.path.basename(fn); g='S' if b.startswith('sink') else 'W' if 'worker' in b else 'Z'
    for l in open(fn,errors='replace'):
        if l.startswith('DIAG'):
            p=l.split(); t=int(p[1])/1000-t0-1.5
            if t>0:
                for x in p[2:]:
                    k,_,v=x.partition('=')
                    if v.isdigit(): N[g+k][int(t//W)]+=int(v)
ws=range(min(6,1+max(w for c in N.values() for w in c))) if N else []
print('; '.join(k+' '+' '.join('%d'%round(N[k][w]/W) for w in ws) for k in sorted(N) if max(N[k].values())>=2*W))
def fresh(p): f='/tmp/perf-%s.map'%p; return os.path.exists(f) and os.path.getmtime(f)>t0
def group(w,b): return ('D' if w.startswith('drill') else 'S' if w.startswith('sink') else 'W' if 'worker' in w else 'Z')+('r' if int(b)>5 else '')
S=[json.loads(l) for l in open(out+'.samples')]; R=C.defaultdict(C.Counter);Q=C.defaultdict(C.Counter);D=C.Counter()
for a,s in zip(S,S[1:]):
    w=int(((a[0]+s[0])/2-t0)//W); D[w]+=s[0]-a[0]
    for k,v in s[1].items():
        who,b,th=k.split('|'); k=group(who,b)+'.'+(th[:2]+th[-3:] if th.startswith('rocks') else th[:6]).strip()
        R[k][w]+=v[0]/1e9;Q[k][w]+=v[1]/1e9
ws=[w for w in sorted(D) if 0<=w<6]
print('run/wait','; '.join(k+' '+' '.join('%.1f/%d'%(R[k][w]/D[w],Q[k][w]/D[w]) for w in ws) for k in sorted(R,key=lambda k:-sum(R[k].values()))[:int(os.environ.get('ROWS',24))]))
if os.path.exists(out+'.perf'):
    procs=json.load(open(out+'.procs')); I=C.defaultdict(C.Counter);L=C.defaultdict(C.Counter);T=C.Counter()
    text=subprocess.run(['perf','script','-i',out+'.perf','-F','comm,pid,ip,sym,dso','--no-inline'],capture_output=True,text=True,errors='replace').stdout
    for smp in text.split('\n\n'):
        ls=smp.strip('\n').split('\n'); m=re.match(r'\s*(.*?)\s+(\d+)\s*$',ls[0])
        if not m or m[2] not in procs or len(ls)<2: continue
        k=group(*procs[m[2]])+'.'+re.sub(r'[-#\d]+$','',m[1])[:6]; fr=[]
        for l in ls[1:]:
            f=re.match(r'\s*\S+ (.*) \((.*)\)$',l)
            if f: fr.append(f.groups())
        if not fr or (not fresh(m[2]) and k[0]!='D' and 'java' not in k and 'C1' not in k): continue
        T[k]+=1; d=fr[0][1]
        L[k]['interp' if fr[0][0]=='Interpreter' else 'jit' if 'perf-' in d else re.sub(r'\d{4,}|lib|\.so.*|netty_|_linux.*|\W','',os.path.basename(d))[:10]]+=1
        names=set()
        for s,d in fr:
            j=re.search(r'(custody\.[\w.$]+)\.([\w$<>]+)\(',s)
            if j and 'Lambda' not in j[1] and 'lambda' not in j[2]: names.add(j[1].split('.')[-1].split('$')[0]+'.'+j[2][:12])
            elif re.search('^(do_page_fault|asm_exc_page_fault|__x64_sys_\w+|SharedRuntime::resolve_helper|InterpreterRuntime::resolve_from_cache|SystemDictionary::resolve_instance_class_or_null|Runtime1::patch_code|nmethod::new_nmethod|Compilation::(build_hir|emit_lir|emit_code_body|install_code))',s): names.add(re.sub(r'\(.*|__x64_|.*::|asm_exc_','',s)[:14])
            elif 'QuicheQuicChannel.' in s and re.search('[Ss]sl|andshake|connect\(|close',s) or 'BoringSSL' in s: names.add('quicTLS')
        for n in names: I[k][n]+=1
    for k,n in T.most_common(int(os.environ.get('PROFILES',11))):
        print('#',k,n,' '.join('%s:%d'%(a,100*b/n) for a,b in L[k].most_common(5) if b>n/50),'|',' '.join('%s:%d'%(a,100*b/n) for a,b in I[k].most_common(0 if ' Co' in k else 50 if 'loop' in k else 34) if b>n*.025))
