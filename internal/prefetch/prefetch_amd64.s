//go:build !purego

#include "textflag.h"

// func prefetchElements(values unsafe.Pointer, valueSize uintptr, indexes unsafe.Pointer, indexSize uintptr, count int)
TEXT ·prefetchElements(SB), NOSPLIT, $0-40
	MOVQ values+0(FP), SI
	MOVQ valueSize+8(FP), BX
	MOVQ indexes+16(FP), DI
	MOVQ indexSize+24(FP), DX
	MOVQ count+32(FP), CX

loop:
	MOVL       (DI), AX
	IMULQ      BX, AX
	PREFETCHT0 (SI)(AX*1)
	ADDQ       DX, DI
	DECQ       CX
	JNE        loop
	RET

// func prefetchRange(start unsafe.Pointer, size uintptr)
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	MOVQ start+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JCS        loop
	RET
