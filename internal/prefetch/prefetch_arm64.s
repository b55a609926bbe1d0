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

// func prefetchRange(start unsafe.Pointer, size uintptr)
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	MOVD start+0(FP), R0
	MOVD size+8(FP), R1
	ADD  R0, R1
	AND  $-64, R0

loop:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop
	RET
