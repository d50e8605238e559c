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
