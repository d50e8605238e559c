#!/usr/bin/python3
# scale.py FULL SMALL: the small scenario, with each zone's own faults from the full one.
import sys,json
H=('kill','pause','wipe','rollback'); rd=lambda f:[json.loads(l) for l in open(f)]
full,small=rd(sys.argv[1]),rd(sys.argv[2]); n=small[0]['zones']
ls=[l for l in small if l['op'] not in H]+[l for l in full if l['op'] in H and (l['zone']=='sink' or int(l['zone'][1:])<=n)]
for l in sorted(ls,key=lambda l:l.get('at_ms',-1)): print(json.dumps(l))
