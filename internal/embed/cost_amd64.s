//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// AVX2 cannot count leading zeros, so VCVTDQ2PS normalises the distance: the exponent and the top 8
// mantissa bits of its result are approximateLog2 plus a bias. Clearing the bit 16 positions below
// the leading one first stops a rounding carry, so those bits are exact in every rounding mode.

// func computeCostAVX2(a *anchors, angle uint32) uint32
TEXT ·computeCostAVX2(SB), NOSPLIT, $0-20
	MOVQ         a+0(FP), AX
	MOVQ         anchors_angles(AX), SI
	MOVQ         (anchors_angles+8)(AX), CX
	MOVQ         anchors_lengths(AX), DI
	MOVQ         anchors_weights(AX), DX
	MOVL         angle+8(FP), BX
	VMOVD        BX, X0
	VPBROADCASTD X0, Y0
	MOVL         $(126<<8), BX
	VMOVD        BX, X1
	VPBROADCASTD X1, Y1                     // bias
	VPXOR        Y2, Y2, Y2                 // cost
	VPCMPEQD     Y3, Y3, Y3
	VPSRLD       $31, Y3, Y3                // 1
	XORQ         AX, AX

loop:
	VPSUBD    (SI)(AX*4), Y0, Y4
	VPABSD    Y4, Y4             // gap
	VPADDD    (DI)(AX*4), Y4, Y4 // distance
	VPSRLD    $1, Y4, Y4
	VPOR      Y3, Y4, Y4
	VPSRLD    $16, Y4, Y5
	VPANDN    Y4, Y5, Y4
	VCVTDQ2PS Y4, Y4
	VPSRLD    $15, Y4, Y4
	VPSUBD    Y1, Y4, Y4         // approximateLog2
	VPMADDWD  (DX)(AX*4), Y4, Y4 // both factors are below 2^15
	VPADDD    Y4, Y2, Y2
	ADDQ      $const_vectorWidth, AX
	CMPQ      AX, CX
	JLT       loop

	VEXTRACTI128 $1, Y2, X4
	VPADDD       X4, X2, X2
	VPSHUFD      $0x4e, X2, X4
	VPADDD       X4, X2, X2
	VPSHUFD      $0xb1, X2, X4
	VPADDD       X4, X2, X2
	VMOVD        X2, AX
	VZEROUPPER
	MOVL         AX, ret+16(FP)
	RET
