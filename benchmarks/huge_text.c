#define _GNU_SOURCE
#include <link.h>
#include <string.h>
#include <stdio.h>
#include <stdint.h>
#include <sys/mman.h>
#define H (2ul<<20)
static int cb(struct dl_phdr_info*i,size_t s,void*d){for(int k=0;k<i->dlpi_phnum;k++){const ElfW(Phdr)*p=i->dlpi_phdr+k;
 if(p->p_type==PT_LOAD&&(p->p_flags&PF_X)){uintptr_t a=(i->dlpi_addr+p->p_vaddr+H-1)&~(H-1),e=(i->dlpi_addr+p->p_vaddr+p->p_memsz)&~(H-1);if(e<=a)continue;
 char*m=mmap(0,e-a+H,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0);m=(char*)(((uintptr_t)m+H-1)&~(H-1));madvise(m,e-a,MADV_HUGEPAGE);memcpy(m,(void*)a,e-a);mprotect(m,e-a,5);mremap(m,e-a,e-a,MREMAP_MAYMOVE|MREMAP_FIXED,(void*)a);fprintf(stderr,"huge %lu of %lu\n",e-a,p->p_memsz);}}return 1;}
__attribute__((constructor)) static void go(){dl_iterate_phdr(cb,0);}
