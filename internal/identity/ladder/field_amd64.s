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

#define STORE_FACTORS(index, limb, parity) \
	VMOVDQU  (32*index)(DX), limb;  \
	VMOVDQU  limb, (32*index)(BX);  \
	VPMULUDQ TEMPORARY, limb, limb; \
	VMOVDQU  limb, (32*(index-10))(BX)

// BEGIN_PRODUCT points BX to an aligned table on the stack. Entry j is limb j of b, and entry j - 10
// is 19 times that, for the terms that wrap around.
#define BEGIN_PRODUCT \
	LEAQ         (10*32+31)(SP), BX;        \
	ANDQ         $-32, BX;                  \
	VPBROADCASTQ nineteen<>(SB), TEMPORARY; \
	EACH_LIMB(STORE_FACTORS);               \
	EACH_LIMB(CLEAR)

#define LOAD_MULTIPLES(index) \
	VMOVDQU (32*(index))(SI), ONCE; \
	VPADDQ  ONCE, ONCE, TWICE

#define TERM(multiple, entry, limb) \
	VPMULUDQ (32*(entry))(BX), multiple, TEMPORARY; \
	VPADDQ   TEMPORARY, limb, limb

// ROW adds limb i of a times b. The product of two odd limbs counts twice.
#define ROW(i, multiple) \
	LOAD_MULTIPLES(i);                            \
	TERM(multiple, 0-i, Y0); TERM(ONCE, 1-i, Y1); \
	TERM(multiple, 2-i, Y2); TERM(ONCE, 3-i, Y3); \
	TERM(multiple, 4-i, Y4); TERM(ONCE, 5-i, Y5); \
	TERM(multiple, 6-i, Y6); TERM(ONCE, 7-i, Y7); \
	TERM(multiple, 8-i, Y8); TERM(ONCE, 9-i, Y9)

// func multiply(result, a, b *element)
TEXT ·multiply(SB), 0, $672-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	BEGIN_PRODUCT
	ROW(0, ONCE); ROW(1, TWICE); ROW(2, ONCE); ROW(3, TWICE); ROW(4, ONCE)
	ROW(5, TWICE); ROW(6, ONCE); ROW(7, TWICE); ROW(8, ONCE); ROW(9, TWICE)
	REDUCE_AND_STORE
	VZEROUPPER
	RET

// func square(result, a *element)
//
// It has the terms of multiply with j >= i. Those with j > i count twice.
TEXT ·square(SB), 0, $672-16
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ SI, DX
	BEGIN_PRODUCT
	LOAD_MULTIPLES(0)
	TERM(ONCE, 0, Y0); TERM(TWICE, 1, Y1); TERM(TWICE, 2, Y2); TERM(TWICE, 3, Y3); TERM(TWICE, 4, Y4)
	TERM(TWICE, 5, Y5); TERM(TWICE, 6, Y6); TERM(TWICE, 7, Y7); TERM(TWICE, 8, Y8); TERM(TWICE, 9, Y9)
	LOAD_MULTIPLES(1)
	VPADDQ TWICE, TWICE, FOURFOLD
	TERM(TWICE, 1, Y2); TERM(TWICE, 2, Y3); TERM(FOURFOLD, 3, Y4); TERM(TWICE, 4, Y5); TERM(FOURFOLD, 5, Y6)
	TERM(TWICE, 6, Y7); TERM(FOURFOLD, 7, Y8); TERM(TWICE, 8, Y9); TERM(FOURFOLD, -1, Y0)
	LOAD_MULTIPLES(2)
	TERM(ONCE, 2, Y4); TERM(TWICE, 3, Y5); TERM(TWICE, 4, Y6); TERM(TWICE, 5, Y7); TERM(TWICE, 6, Y8)
	TERM(TWICE, 7, Y9); TERM(TWICE, -2, Y0); TERM(TWICE, -1, Y1)
	LOAD_MULTIPLES(3)
	VPADDQ TWICE, TWICE, FOURFOLD
	TERM(TWICE, 3, Y6); TERM(TWICE, 4, Y7); TERM(FOURFOLD, 5, Y8); TERM(TWICE, 6, Y9); TERM(FOURFOLD, -3, Y0)
	TERM(TWICE, -2, Y1); TERM(FOURFOLD, -1, Y2)
	LOAD_MULTIPLES(4)
	TERM(ONCE, 4, Y8); TERM(TWICE, 5, Y9); TERM(TWICE, -4, Y0); TERM(TWICE, -3, Y1); TERM(TWICE, -2, Y2)
	TERM(TWICE, -1, Y3)
	LOAD_MULTIPLES(5)
	VPADDQ TWICE, TWICE, FOURFOLD
	TERM(TWICE, -5, Y0); TERM(TWICE, -4, Y1); TERM(FOURFOLD, -3, Y2); TERM(TWICE, -2, Y3); TERM(FOURFOLD, -1, Y4)
	LOAD_MULTIPLES(6)
	TERM(ONCE, -4, Y2); TERM(TWICE, -3, Y3); TERM(TWICE, -2, Y4); TERM(TWICE, -1, Y5)
	LOAD_MULTIPLES(7)
	VPADDQ TWICE, TWICE, FOURFOLD
	TERM(TWICE, -3, Y4); TERM(TWICE, -2, Y5); TERM(FOURFOLD, -1, Y6)
	LOAD_MULTIPLES(8)
	TERM(ONCE, -2, Y6); TERM(TWICE, -1, Y7)
	LOAD_MULTIPLES(9)
	TERM(TWICE, -1, Y8)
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

#define SWAP(index, limb, parity) \
	VMOVDQU (32*index)(SI), limb;                 \
	VPXOR   (32*index)(DX), limb, TEMPORARY;      \
	VPAND   (AX), TEMPORARY, TEMPORARY;           \
	VPXOR   TEMPORARY, limb, limb;                \
	VPXOR   (32*index)(DX), TEMPORARY, TEMPORARY; \
	VMOVDQU limb, (32*index)(SI);                 \
	VMOVDQU TEMPORARY, (32*index)(DX)

// func swapLanes(a, b *element, masks *vector)
TEXT ·swapLanes(SB), NOSPLIT, $0-24
	MOVQ a+0(FP), SI
	MOVQ b+8(FP), DX
	MOVQ masks+16(FP), AX
	EACH_LIMB(SWAP)
	VZEROUPPER
	RET
