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
