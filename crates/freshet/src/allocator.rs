//! The allocator, and how much freed memory it may keep.
//!
//! By default it returns freed memory after some seconds and only in huge pages, which saves page
//! faults but holds on to about 200 MiB. Only a small node needs that back.

use mimalloc::{MiMalloc, option_set, sys};

#[global_allocator]
static ALLOCATOR: x::Switch = x::Switch;
#[allow(unsafe_code)]
mod x {
use std::alloc::*; use std::cell::*; use std::sync::atomic::{AtomicU8,Ordering::Relaxed}; use super::MiMalloc;
pub struct Switch;
static MODE: AtomicU8 = AtomicU8::new(0);
unsafe extern "C" { fn getenv(n:*const u8)->*const u8; }
#[inline] fn mode()->u8{ let m=MODE.load(Relaxed); if m!=0 {return m} let p=unsafe{getenv(b"XALLOC\0".as_ptr())}; let m=if p.is_null(){b'm'}else{unsafe{*p}}; MODE.store(m,Relaxed); m}
const N: usize = 48;
#[inline] fn class(l:Layout)->Option<(usize,usize)>{ let s=l.size(); if l.align()>16||s>65536 {return None}
 if s<=128 {let c=(s+15)/16; return Some((c,c*16))}
 let b=(usize::BITS-1-(s-1).leading_zeros()) as usize; let sh=b-2; let q=((s-1)>>sh)+1; Some((9+(b-7)*4+q-5,q<<sh)) }
struct Bin{n:Cell<usize>,p:[Cell<*mut u8>;63]}
thread_local!{ static C:[Bin;N]=const{[const{Bin{n:Cell::new(0),p:[const{Cell::new(std::ptr::null_mut())};63]}};N]}; }
unsafe impl GlobalAlloc for Switch {
 #[inline] unsafe fn alloc(&self,l:Layout)->*mut u8{ unsafe{ match mode(){ b's'=>System.alloc(l), b'l'=>{ let Some((c,s))=class(l) else {return MiMalloc.alloc(l)};
   C.with(|b|{let b=&b[c]; let n=b.n.get(); if n>0 {b.n.set(n-1); b.p[n-1].get()} else {MiMalloc.alloc(Layout::from_size_align_unchecked(s,16))}}) }, _=>MiMalloc.alloc(l)}}}
 #[inline] unsafe fn dealloc(&self,p:*mut u8,l:Layout){ unsafe{ match mode(){ b's'=>System.dealloc(p,l), b'l'=>{ let Some((c,s))=class(l) else {return MiMalloc.dealloc(p,l)};
   C.with(|b|{let b=&b[c]; let n=b.n.get(); if n<63 && n*s<=131072 {b.p[n].set(p); b.n.set(n+1)} else {MiMalloc.dealloc(p,Layout::from_size_align_unchecked(s,16))}}) }, _=>MiMalloc.dealloc(p,l)}}}
 #[inline] unsafe fn alloc_zeroed(&self,l:Layout)->*mut u8{ unsafe{ match mode(){ b's'=>System.alloc_zeroed(l), b'l' if class(l).is_some()=>{let p=self.alloc(l); p.write_bytes(0,l.size()); p}, _=>MiMalloc.alloc_zeroed(l)}}}
 #[inline] unsafe fn realloc(&self,p:*mut u8,l:Layout,n:usize)->*mut u8{ unsafe{ let nl=Layout::from_size_align_unchecked(n,l.align()); match mode(){ b's'=>System.realloc(p,l,n), b'l' if class(l).is_some()||class(nl).is_some()=>{ if class(l)==class(nl){return p} let q=self.alloc(nl); q.copy_from_nonoverlapping(p,n.min(l.size())); self.dealloc(p,l); q}, _=>MiMalloc.realloc(p,l,n)}}}
}}


/// From this size up, what the allocator keeps is a small part of a node's memory.
const ROOMY_CACHE_BYTES: u64 = 2 << 30;

/// Makes the allocator thrifty if the cache is small, unless the operator has tuned it.
pub fn suit(cache_memory_bytes: u64) {
    let is_tuned =
        std::env::vars_os().any(|(name, _)| name.as_encoded_bytes().starts_with(b"MIMALLOC_"));
    if cache_memory_bytes >= ROOMY_CACHE_BYTES || is_tuned {
        return;
    }
    option_set(sys::mi_option_allow_thp, 0);
    option_set(sys::mi_option_purge_delay, 0);
}
