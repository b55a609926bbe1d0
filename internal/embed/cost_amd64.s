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

// AVX2 has no integer division, so VDIVPD computes the closeness. Both operands are integers below
// 2^32 and their quotient is at most 2^closenessBits, so no rounding can change its integer part.

// func computeMeanShiftAVX2(a *anchors, angle uint32) uint32
TEXT ·computeMeanShiftAVX2(SB), NOSPLIT, $0-20
	MOVQ         a+0(FP), AX
	MOVQ         anchors_angles(AX), SI
	MOVQ         (anchors_angles+8)(AX), R8
	MOVQ         anchors_lengths(AX), DI
	MOVQ         anchors_weights(AX), DX
	MOVL         angle+8(FP), BX
	VMOVD        BX, X0
	VPBROADCASTD X0, Y0
	VPXOR        Y1, Y1, Y1                 // 0
	VPCMPEQD     Y2, Y2, Y2                 // nearest
	VPSLLD       $31, Y2, Y3                // 2^31
	XORQ         AX, AX

nearest:
	VPSUBD   (SI)(AX*4), Y0, Y4
	VPABSD   Y4, Y4
	VPADDD   (DI)(AX*4), Y4, Y4 // distance
	VPCMPEQD (DX)(AX*4), Y1, Y5 // all ones beyond the last anchor
	VPOR     Y5, Y4, Y4
	VPMINUD  Y4, Y2, Y2
	ADDQ     $const_vectorWidth, AX
	CMPQ     AX, R8
	JLT      nearest

	VEXTRACTI128 $1, Y2, X4
	VPMINUD      X4, X2, X2
	VPSHUFD      $0x4e, X2, X4
	VPMINUD      X4, X2, X2
	VPSHUFD      $0xb1, X2, X4
	VPMINUD      X4, X2, X2
	VMOVD        X2, CX
	ORL          $(1<<(31-const_closenessBits)), CX
	BSRL         CX, CX
	SUBL         $(31-const_closenessBits), CX
	VMOVD        CX, X8                             // shift
	VCVTDQ2PD    X3, Y9                             // -2^31, because only signed integers convert
	VPSRLD       X8, X2, X2
	VPSLLD       $const_closenessBits, X2, X2
	VPXOR        X3, X2, X2
	VCVTDQ2PD    X2, Y2
	VSUBPD       Y9, Y2, Y2                         // numerator
	VPXOR        Y10, Y10, Y10                      // sum
	VPXOR        Y11, Y11, Y11                      // total
	XORQ         AX, AX

accumulate:
	VMOVDQU      (SI)(AX*4), Y6
	VPSUBD       Y0, Y6, Y6
	VPABSD       Y6, Y4
	VPSRAD       X8, Y6, Y6         // offset
	VPADDD       (DI)(AX*4), Y4, Y4 // distance
	VPSRLD       X8, Y4, Y4
	VPXOR        Y3, Y4, Y4
	VEXTRACTI128 $1, Y4, X5
	VCVTDQ2PD    X4, Y4
	VCVTDQ2PD    X5, Y5
	VSUBPD       Y9, Y4, Y4
	VSUBPD       Y9, Y5, Y5
	VDIVPD       Y4, Y2, Y4
	VDIVPD       Y5, Y2, Y5
	VCVTTPD2DQY  Y4, X4
	VCVTTPD2DQY  Y5, X5
	VINSERTI128  $1, X5, Y4, Y4     // closeness
	VPMADDWD     Y4, Y4, Y4
	VPMULLD      (DX)(AX*4), Y4, Y4 // weight
	VPSRLQ       $32, Y4, Y5        // the odd elements, in 64 bits
	VPBLENDD     $0xaa, Y1, Y4, Y4  // the even ones
	VPSRLQ       $32, Y6, Y7
	VPMULDQ      Y4, Y6, Y6
	VPMULDQ      Y5, Y7, Y7
	VPADDQ       Y7, Y6, Y6
	VPADDQ       Y5, Y4, Y4
	VPADDQ       Y6, Y10, Y10
	VPADDQ       Y4, Y11, Y11
	ADDQ         $const_vectorWidth, AX
	CMPQ         AX, R8
	JLT          accumulate

	VPUNPCKLQDQ  Y11, Y10, Y4
	VPUNPCKHQDQ  Y11, Y10, Y5
	VPADDQ       Y5, Y4, Y4
	VEXTRACTI128 $1, Y4, X5
	VPADDQ       X5, X4, X4
	VMOVQ        X4, AX       // sum
	VPEXTRQ      $1, X4, BX   // total
	VZEROUPPER
	CQO
	IDIVQ        BX
	SHLL         CX, AX
	MOVL         AX, ret+16(FP)
	RET
