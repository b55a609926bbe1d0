//go:build !purego

#include "textflag.h"

// func prefetchElements(values unsafe.Pointer, valueSize uintptr, indexes unsafe.Pointer, indexSize uintptr, count int)
TEXT ·prefetchElements(SB), NOSPLIT, $0-40
	MOVD values+0(FP), R0
	MOVD valueSize+8(FP), R1
	MOVD indexes+16(FP), R2
	MOVD indexSize+24(FP), R3
	MOVD count+32(FP), R4

loop:
	MOVWU (R2), R5
	MUL   R1, R5
	ADD   R0, R5
	PRFM  (R5), PLDL1KEEP
	ADD   R3, R2
	SUB   $1, R4
	CBNZ  R4, loop
	RET
