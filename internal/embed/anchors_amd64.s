//go:build !purego

#include "go_asm.h"
#include "textflag.h"

// func filterPlacedAVX2(sample []uint32, data []byte, nodeSize int, shuffle *[16]byte, placedCount uint32) (count, readSize int)
TEXT ·filterPlacedAVX2(SB), NOSPLIT, $0-88
	MOVQ           sample_base+0(FP), DI
	MOVQ           sample_len+8(FP), R8
	MOVQ           data_base+24(FP), SI
	MOVQ           data_len+32(FP), R9
	MOVQ           nodeSize+48(FP), R10
	LEAQ           (SI)(R10*4), R11           // the second half of a vector
	SHLQ           $3, R10                    // the size of a vector
	SUBQ           R10, R9                    // the offset of the last whole vector
	MOVQ           shuffle+56(FP), AX
	VBROADCASTI128 (AX), Y3
	MOVL           placedCount+64(FP), AX
	VMOVD          AX, X0
	VPBROADCASTD   X0, Y0
	LEAQ           ·selectedElements(SB), DX
	XORQ           AX, AX                     // count
	XORQ           BX, BX                     // readSize

loop:
	CMPQ        BX, R9
	JGT         done
	VMOVDQU     (SI)(BX*1), X1
	VINSERTI128 $1, (R11)(BX*1), Y1, Y1
	VPSHUFB     Y3, Y1, Y1
	VPCMPGTD    Y1, Y0, Y2
	VMOVMSKPS   Y2, CX
	VPMOVZXBD   (DX)(CX*8), Y2
	VPERMD      Y1, Y2, Y1
	VMOVDQU     Y1, (DI)(AX*4)
	POPCNTL     CX, CX
	ADDQ        CX, AX
	ADDQ        R10, BX
	CMPQ        AX, R8
	JLT         loop

done:
	VZEROUPPER
	MOVQ AX, count+72(FP)
	MOVQ BX, readSize+80(FP)
	RET

// LOAD_STATE broadcasts the state of one node of the sample, and prefetches that of a later one.
#define LOAD_STATE(element, register) \
	MOVL         (4*(element+const_prefetchDistance))(SI)(AX*4), BX \
	PREFETCHT0   (DI)(BX*8)                                         \
	MOVL         (4*element)(SI)(AX*4), BX                          \
	VPBROADCASTQ (DI)(BX*8), register

// func fillAnchorsAVX2(a *anchors, states []nodeState, sample []uint32, factors *lengthFactors)
TEXT ·fillAnchorsAVX2(SB), NOSPLIT, $0-64
	MOVQ         a+0(FP), AX
	MOVQ         anchors_angles(AX), R8
	MOVQ         (anchors_angles+8)(AX), CX
	MOVQ         anchors_lengths(AX), R9
	MOVQ         anchors_weights(AX), R10
	MOVQ         states_base+8(FP), DI
	MOVQ         sample_base+32(FP), SI
	MOVQ         factors+56(FP), AX
	VPBROADCASTD lengthFactors_whole(AX), Y8
	VPBROADCASTD lengthFactors_fraction(AX), Y9
	VPBROADCASTD lengthFactors_maxDegree(AX), Y10
	VPBROADCASTD lengthFactors_floor(AX), Y11
	MOVL         $const_maxEdgeLength, AX
	VMOVD        AX, X12
	VPBROADCASTD X12, Y12
	XORQ         AX, AX

loop:
	LOAD_STATE(0, Y0)
	LOAD_STATE(1, Y1)
	LOAD_STATE(2, Y2)
	LOAD_STATE(3, Y3)
	LOAD_STATE(4, Y4)
	LOAD_STATE(5, Y5)
	LOAD_STATE(6, Y6)
	LOAD_STATE(7, Y7)
	VPBLENDD $0xcc, Y1, Y0, Y0
	VPBLENDD $0xcc, Y3, Y2, Y2
	VPBLENDD $0xcc, Y5, Y4, Y4
	VPBLENDD $0xcc, Y7, Y6, Y6
	VPBLENDD $0xf0, Y4, Y0, Y0                 // states 0, 1, 4, 5
	VPBLENDD $0xf0, Y6, Y2, Y2                 // states 2, 3, 6, 7
	VSHUFPS  $0x88, Y2, Y0, Y1                 // angle
	VMOVDQU  Y1, (R8)(AX*4)
	VSHUFPS  $0xdd, Y2, Y0, Y0
	VPSRLD   $16, Y0, Y1                       // weight
	VMOVDQU  Y1, (R10)(AX*4)
	VPMINUW  Y10, Y0, Y0                       // degree
	VPMULLD  Y8, Y0, Y1
	VPMULLD  Y9, Y0, Y0
	VPSRLD   $const_lengthFractionBits, Y0, Y0
	VPADDD   Y1, Y0, Y0
	VPMINUD  Y12, Y0, Y0
	VPADDD   Y11, Y0, Y0                       // length
	VMOVDQU  Y0, (R9)(AX*4)
	ADDQ     $const_vectorWidth, AX
	CMPQ     AX, CX
	JLT      loop

	VZEROUPPER
	RET
