//go:build !purego

#include "textflag.h"

// Y0 to Y9 hold the limbs of the result. SI points to operand a, DX to b and DI to the result.
#define ONCE      Y10
#define TWICE     Y11
#define FOURFOLD  Y12
#define EVEN      Y13
#define ODD       Y14
#define TEMPORARY Y15

// EACH_LIMB passes a limb's index, its register, and EVEN or ODD.
#define EACH_LIMB(step) \
	step(0, Y0, EVEN); step(1, Y1, ODD); step(2, Y2, EVEN); step(3, Y3, ODD); step(4, Y4, EVEN); \
	step(5, Y5, ODD); step(6, Y6, EVEN); step(7, Y7, ODD); step(8, Y8, EVEN); step(9, Y9, ODD)

#define CLEAR(index, limb, parity) VPXOR limb, limb, limb
#define STORE(index, limb, parity) VMOVDQU limb, (32*index)(DI)

#define CONSTANT(name, value) DATA name<>(SB)/8, $(value); GLOBL name<>(SB), RODATA|NOPTR, $8
CONSTANT(nineteen, 19)
CONSTANT(thirtySix, 36)
CONSTANT(evenMask, (1<<26)-1)
CONSTANT(oddMask, (1<<25)-1)

#define LOAD_MASKS \
	VPBROADCASTQ evenMask<>(SB), EVEN; \
	VPBROADCASTQ oddMask<>(SB), ODD

#define CARRY(bits, mask, from, to) \
	VPSRLQ $bits, from, TEMPORARY; \
	VPAND  mask, from, from;       \
	VPADDQ TEMPORARY, to, to

// REDUCE_AND_STORE takes limbs below 2^63. It runs two carry chains side by side. The carry out of
// the last limb returns to the first one 1 + 2 + 16 times, because 2^255 is 19 modulo p.
#define REDUCE_AND_STORE \
	LOAD_MASKS;                                       \
	CARRY(26, EVEN, Y0, Y1); CARRY(25, ODD, Y5, Y6);  \
	CARRY(25, ODD, Y1, Y2); CARRY(26, EVEN, Y6, Y7);  \
	CARRY(26, EVEN, Y2, Y3); CARRY(25, ODD, Y7, Y8);  \
	CARRY(25, ODD, Y3, Y4); CARRY(26, EVEN, Y8, Y9);  \
	CARRY(26, EVEN, Y4, Y5); CARRY(25, ODD, Y9, Y0);  \
	VPSLLQ $1, TEMPORARY, TWICE;                      \
	VPSLLQ $4, TEMPORARY, TEMPORARY;                  \
	VPADDQ TWICE, Y0, Y0;                             \
	VPADDQ TEMPORARY, Y0, Y0;                         \
	CARRY(25, ODD, Y5, Y6); CARRY(26, EVEN, Y0, Y1);  \
	EACH_LIMB(STORE)

// BEGIN_PRODUCT points BX to an aligned table on the stack, for 19 times each limb of b.
#define BEGIN_PRODUCT \
	LEAQ         31(SP), BX;           \
	ANDQ         $-32, BX;             \
	VPBROADCASTQ nineteen<>(SB), ONCE; \
	EACH_LIMB(CLEAR)

#define FILL_TABLE(j) \
	VPMULUDQ (32*j)(DX), ONCE, TEMPORARY; \
	VMOVDQU  TEMPORARY, (32*j)(BX)

#define LOAD_MULTIPLES(i) \
	VMOVDQU (32*i)(SI), ONCE; \
	VPADDQ  ONCE, ONCE, TWICE

// TERM adds a multiple of limb i of a, times limb j of b, to limb i + j of the result.
#define TERM(multiple, j, limb) \
	VPMULUDQ (32*j)(DX), multiple, TEMPORARY; \
	VPADDQ   TEMPORARY, limb, limb

// WRAP adds 19 times that to limb i + j - 10.
#define WRAP(multiple, j, limb) \
	VPMULUDQ (32*j)(BX), multiple, TEMPORARY; \
	VPADDQ   TEMPORARY, limb, limb

// func multiply(result, a, b *element)
//
// The product of two odd limbs counts twice.
TEXT ·multiply(SB), 0, $352-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	BEGIN_PRODUCT
	FILL_TABLE(9); FILL_TABLE(8); FILL_TABLE(7); FILL_TABLE(6); FILL_TABLE(5)
	FILL_TABLE(4); FILL_TABLE(3); FILL_TABLE(2); FILL_TABLE(1)
	LOAD_MULTIPLES(0)
	TERM(ONCE, 0, Y0); TERM(ONCE, 1, Y1); TERM(ONCE, 2, Y2); TERM(ONCE, 3, Y3); TERM(ONCE, 4, Y4)
	TERM(ONCE, 5, Y5); TERM(ONCE, 6, Y6); TERM(ONCE, 7, Y7); TERM(ONCE, 8, Y8); TERM(ONCE, 9, Y9)
	LOAD_MULTIPLES(1)
	TERM(ONCE, 0, Y1); TERM(TWICE, 1, Y2); TERM(ONCE, 2, Y3); TERM(TWICE, 3, Y4); TERM(ONCE, 4, Y5)
	TERM(TWICE, 5, Y6); TERM(ONCE, 6, Y7); TERM(TWICE, 7, Y8); TERM(ONCE, 8, Y9); WRAP(TWICE, 9, Y0)
	LOAD_MULTIPLES(2)
	TERM(ONCE, 0, Y2); TERM(ONCE, 1, Y3); TERM(ONCE, 2, Y4); TERM(ONCE, 3, Y5); TERM(ONCE, 4, Y6)
	TERM(ONCE, 5, Y7); TERM(ONCE, 6, Y8); TERM(ONCE, 7, Y9); WRAP(ONCE, 8, Y0); WRAP(ONCE, 9, Y1)
	LOAD_MULTIPLES(3)
	TERM(ONCE, 0, Y3); TERM(TWICE, 1, Y4); TERM(ONCE, 2, Y5); TERM(TWICE, 3, Y6); TERM(ONCE, 4, Y7)
	TERM(TWICE, 5, Y8); TERM(ONCE, 6, Y9); WRAP(TWICE, 7, Y0); WRAP(ONCE, 8, Y1); WRAP(TWICE, 9, Y2)
	LOAD_MULTIPLES(4)
	TERM(ONCE, 0, Y4); TERM(ONCE, 1, Y5); TERM(ONCE, 2, Y6); TERM(ONCE, 3, Y7); TERM(ONCE, 4, Y8)
	TERM(ONCE, 5, Y9); WRAP(ONCE, 6, Y0); WRAP(ONCE, 7, Y1); WRAP(ONCE, 8, Y2); WRAP(ONCE, 9, Y3)
	LOAD_MULTIPLES(5)
	TERM(ONCE, 0, Y5); TERM(TWICE, 1, Y6); TERM(ONCE, 2, Y7); TERM(TWICE, 3, Y8); TERM(ONCE, 4, Y9)
	WRAP(TWICE, 5, Y0); WRAP(ONCE, 6, Y1); WRAP(TWICE, 7, Y2); WRAP(ONCE, 8, Y3); WRAP(TWICE, 9, Y4)
	LOAD_MULTIPLES(6)
	TERM(ONCE, 0, Y6); TERM(ONCE, 1, Y7); TERM(ONCE, 2, Y8); TERM(ONCE, 3, Y9); WRAP(ONCE, 4, Y0)
	WRAP(ONCE, 5, Y1); WRAP(ONCE, 6, Y2); WRAP(ONCE, 7, Y3); WRAP(ONCE, 8, Y4); WRAP(ONCE, 9, Y5)
	LOAD_MULTIPLES(7)
	TERM(ONCE, 0, Y7); TERM(TWICE, 1, Y8); TERM(ONCE, 2, Y9); WRAP(TWICE, 3, Y0); WRAP(ONCE, 4, Y1)
	WRAP(TWICE, 5, Y2); WRAP(ONCE, 6, Y3); WRAP(TWICE, 7, Y4); WRAP(ONCE, 8, Y5); WRAP(TWICE, 9, Y6)
	LOAD_MULTIPLES(8)
	TERM(ONCE, 0, Y8); TERM(ONCE, 1, Y9); WRAP(ONCE, 2, Y0); WRAP(ONCE, 3, Y1); WRAP(ONCE, 4, Y2)
	WRAP(ONCE, 5, Y3); WRAP(ONCE, 6, Y4); WRAP(ONCE, 7, Y5); WRAP(ONCE, 8, Y6); WRAP(ONCE, 9, Y7)
	LOAD_MULTIPLES(9)
	TERM(ONCE, 0, Y9); WRAP(TWICE, 1, Y0); WRAP(ONCE, 2, Y1); WRAP(TWICE, 3, Y2); WRAP(ONCE, 4, Y3)
	WRAP(TWICE, 5, Y4); WRAP(ONCE, 6, Y5); WRAP(TWICE, 7, Y6); WRAP(ONCE, 8, Y7); WRAP(TWICE, 9, Y8)
	REDUCE_AND_STORE
	VZEROUPPER
	RET

// func square(result, a *element)
//
// It has the terms of multiply with j >= i. Those with j > i count twice.
TEXT ·square(SB), 0, $352-16
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ SI, DX
	BEGIN_PRODUCT
	FILL_TABLE(9); FILL_TABLE(8); FILL_TABLE(7); FILL_TABLE(6); FILL_TABLE(5)
	LOAD_MULTIPLES(0)
	TERM(ONCE, 0, Y0); TERM(TWICE, 1, Y1); TERM(TWICE, 2, Y2); TERM(TWICE, 3, Y3); TERM(TWICE, 4, Y4)
	TERM(TWICE, 5, Y5); TERM(TWICE, 6, Y6); TERM(TWICE, 7, Y7); TERM(TWICE, 8, Y8); TERM(TWICE, 9, Y9)
	LOAD_MULTIPLES(1)
	VPADDQ TWICE, TWICE, FOURFOLD
	TERM(TWICE, 1, Y2); TERM(TWICE, 2, Y3); TERM(FOURFOLD, 3, Y4); TERM(TWICE, 4, Y5); TERM(FOURFOLD, 5, Y6)
	TERM(TWICE, 6, Y7); TERM(FOURFOLD, 7, Y8); TERM(TWICE, 8, Y9); WRAP(FOURFOLD, 9, Y0)
	LOAD_MULTIPLES(2)
	TERM(ONCE, 2, Y4); TERM(TWICE, 3, Y5); TERM(TWICE, 4, Y6); TERM(TWICE, 5, Y7); TERM(TWICE, 6, Y8)
	TERM(TWICE, 7, Y9); WRAP(TWICE, 8, Y0); WRAP(TWICE, 9, Y1)
	LOAD_MULTIPLES(3)
	VPADDQ TWICE, TWICE, FOURFOLD
	TERM(TWICE, 3, Y6); TERM(TWICE, 4, Y7); TERM(FOURFOLD, 5, Y8); TERM(TWICE, 6, Y9); WRAP(FOURFOLD, 7, Y0)
	WRAP(TWICE, 8, Y1); WRAP(FOURFOLD, 9, Y2)
	LOAD_MULTIPLES(4)
	TERM(ONCE, 4, Y8); TERM(TWICE, 5, Y9); WRAP(TWICE, 6, Y0); WRAP(TWICE, 7, Y1); WRAP(TWICE, 8, Y2)
	WRAP(TWICE, 9, Y3)
	LOAD_MULTIPLES(5)
	VPADDQ TWICE, TWICE, FOURFOLD
	WRAP(TWICE, 5, Y0); WRAP(TWICE, 6, Y1); WRAP(FOURFOLD, 7, Y2); WRAP(TWICE, 8, Y3); WRAP(FOURFOLD, 9, Y4)
	LOAD_MULTIPLES(6)
	WRAP(ONCE, 6, Y2); WRAP(TWICE, 7, Y3); WRAP(TWICE, 8, Y4); WRAP(TWICE, 9, Y5)
	LOAD_MULTIPLES(7)
	VPADDQ TWICE, TWICE, FOURFOLD
	WRAP(TWICE, 7, Y4); WRAP(TWICE, 8, Y5); WRAP(FOURFOLD, 9, Y6)
	LOAD_MULTIPLES(8)
	WRAP(ONCE, 8, Y6); WRAP(TWICE, 9, Y7)
	LOAD_MULTIPLES(9)
	WRAP(TWICE, 9, Y8)
	REDUCE_AND_STORE
	VZEROUPPER
	RET

#define SCALE(index, limb, parity) VPMULUDQ (32*index)(SI), ONCE, limb

// func scale(result, a *element, factor uint32)
TEXT ·scale(SB), NOSPLIT, $0-20
	MOVQ         result+0(FP), DI
	MOVQ         a+8(FP), SI
	LEAQ         factor+16(FP), AX
	VPBROADCASTD (AX), ONCE
	EACH_LIMB(SCALE)
	REDUCE_AND_STORE
	VZEROUPPER
	RET

#define ADD(index, limb, parity) \
	VMOVDQU (32*index)(SI), limb; \
	VPADDQ  (32*index)(DX), limb, limb

// func add(result, a, b *element)
TEXT ·add(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	EACH_LIMB(ADD)
	EACH_LIMB(STORE)
	VZEROUPPER
	RET

#define SUBTRACT(index, limb, parity) \
	VPADDQ (32*index)(SI), parity, limb; \
	VPSUBQ (32*index)(DX), limb, limb

// func subtract(result, a, b *element)
//
// It computes a + 2p - b, which has no negative limb. The limbs of 2p are twice the masks, less 36
// in the first.
TEXT ·subtract(SB), NOSPLIT, $0-24
	MOVQ         result+0(FP), DI
	MOVQ         a+8(FP), SI
	MOVQ         b+16(FP), DX
	LOAD_MASKS
	VPADDQ       EVEN, EVEN, EVEN
	VPADDQ       ODD, ODD, ODD
	EACH_LIMB(SUBTRACT)
	VPBROADCASTQ thirtySix<>(SB), TEMPORARY
	VPSUBQ       TEMPORARY, Y0, Y0
	EACH_LIMB(STORE)
	VZEROUPPER
	RET

#define SELECT(index, limb, parity) \
	VMOVDQU   (32*index)(DI), limb; \
	VPBLENDVB TEMPORARY, (32*index)(SI), limb, limb

// func selectLanes(result, a *element, masks *vector)
TEXT ·selectLanes(SB), NOSPLIT, $0-24
	MOVQ    result+0(FP), DI
	MOVQ    a+8(FP), SI
	MOVQ    masks+16(FP), AX
	VMOVDQU (AX), TEMPORARY
	EACH_LIMB(SELECT)
	EACH_LIMB(STORE)
	VZEROUPPER
	RET
