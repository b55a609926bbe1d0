//go:build !purego

#include "textflag.h"

// Only Z16 to Z31 are used. They alias no SSE register, so no function needs VZEROUPPER.

#define LOAD(base, r0, r1, r2, r3, r4) \
	VMOVDQU64 0(base), r0;   \
	VMOVDQU64 64(base), r1;  \
	VMOVDQU64 128(base), r2; \
	VMOVDQU64 192(base), r3; \
	VMOVDQU64 256(base), r4

// APPLY combines each of the limbs in Z16 to Z20 with one operand.
#define APPLY(operation, x0, x1, x2, x3, x4) \
	operation x0, Z16, Z16; \
	operation x1, Z17, Z17; \
	operation x2, Z18, Z18; \
	operation x3, Z19, Z19; \
	operation x4, Z20, Z20

// CARRY_AND_STORE writes the limbs in Z16 to Z20, which must be below 2^61, to (DI). It first moves
// the bits above 51 to the next limb; those of the last limb return to the first, times 19.
#define CARRY_AND_STORE \
	MOVQ         $0x7ffffffffffff, AX;      \
	VPBROADCASTQ AX, Z30;                   \
	VPSRLQ       $51, Z20, Z21;             \
	VPSRLQ       $51, Z16, Z22;             \
	VPSRLQ       $51, Z17, Z23;             \
	VPSRLQ       $51, Z18, Z24;             \
	VPSRLQ       $51, Z19, Z25;             \
	VPMULUDQ.BCST nineteen<>(SB), Z21, Z21; \
	APPLY(VPANDQ, Z30, Z30, Z30, Z30, Z30); \
	APPLY(VPADDQ, Z21, Z22, Z23, Z24, Z25); \
	VMOVDQU64    Z16, 0(DI);                \
	VMOVDQU64    Z17, 64(DI);               \
	VMOVDQU64    Z18, 128(DI);              \
	VMOVDQU64    Z19, 192(DI);              \
	VMOVDQU64    Z20, 256(DI)

#define MULTIPLY_ROW(operation, offset, c0, c1, c2, c3, c4) \
	VMOVDQU64 offset(SI), Z31; \
	operation Z26, Z31, c0;    \
	operation Z27, Z31, c1;    \
	operation Z28, Z31, c2;    \
	operation Z29, Z31, c3;    \
	operation Z30, Z31, c4

// MULTIPLY_LIMBS adds one half of the product of limb i of (SI) and limb j in Z26 to Z30 to c(i+j).
#define MULTIPLY_LIMBS(operation, c0, c1, c2, c3, c4, c5, c6, c7, c8) \
	MULTIPLY_ROW(operation, 0, c0, c1, c2, c3, c4);   \
	MULTIPLY_ROW(operation, 64, c1, c2, c3, c4, c5);  \
	MULTIPLY_ROW(operation, 128, c2, c3, c4, c5, c6); \
	MULTIPLY_ROW(operation, 192, c3, c4, c5, c6, c7); \
	MULTIPLY_ROW(operation, 256, c4, c5, c6, c7, c8)

// APPLY_TO_SELF combines each register with itself, which clears or doubles it.
#define APPLY_TO_SELF(operation, r0, r1, r2, r3, r4) \
	operation r0, r0, r0; \
	operation r1, r1, r1; \
	operation r2, r2, r2; \
	operation r3, r3, r3; \
	operation r4, r4, r4

DATA nineteen<>(SB)/8, $19
GLOBL nineteen<>(SB), RODATA|NOPTR, $8

// func add(result, a, b *element)
TEXT ·add(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD(SI, Z16, Z17, Z18, Z19, Z20)
	APPLY(VPADDQ, 0(DX), 64(DX), 128(DX), 192(DX), 256(DX))
	CARRY_AND_STORE
	RET

// func subtract(result, a, b *element)
TEXT ·subtract(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX

	// Each limb of 2p exceeds that of b, so no limb of a + 2p - b is negative.
	MOVQ         $0xfffffffffffda, AX
	VPBROADCASTQ AX, Z21
	MOVQ         $0xffffffffffffe, AX
	VPBROADCASTQ AX, Z22
	LOAD(SI, Z16, Z17, Z18, Z19, Z20)
	APPLY(VPADDQ, Z21, Z22, Z22, Z22, Z22)
	APPLY(VPSUBQ, 0(DX), 64(DX), 128(DX), 192(DX), 256(DX))
	CARRY_AND_STORE
	RET

// func multiply(result, a, b *element)
TEXT ·multiply(SB), NOSPLIT, $0-24
	MOVQ result+0(FP), DI
	MOVQ a+8(FP), SI
	MOVQ b+16(FP), DX
	LOAD(DX, Z26, Z27, Z28, Z29, Z30)

	// Z16 to Z25 are the ten columns. The high half of a product starts at bit 52, so it counts
	// twice in the next column. Each column stays below 15 * 2^52.
	APPLY_TO_SELF(VPXORQ, Z16, Z17, Z18, Z19, Z20)
	APPLY_TO_SELF(VPXORQ, Z21, Z22, Z23, Z24, Z25)
	MULTIPLY_LIMBS(VPMADD52HUQ, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z24, Z25)
	APPLY_TO_SELF(VPADDQ, Z16, Z17, Z18, Z19, Z20)
	APPLY_TO_SELF(VPADDQ, Z21, Z22, Z23, Z24, Z25)
	MULTIPLY_LIMBS(VPMADD52LUQ, Z16, Z17, Z18, Z19, Z20, Z21, Z22, Z23, Z24)

	// 2^255 is 19 modulo p. The sums stay below 300 * 2^52.
	VPMULLQ.BCST nineteen<>(SB), Z21, Z21
	VPMULLQ.BCST nineteen<>(SB), Z22, Z22
	VPMULLQ.BCST nineteen<>(SB), Z23, Z23
	VPMULLQ.BCST nineteen<>(SB), Z24, Z24
	VPMULLQ.BCST nineteen<>(SB), Z25, Z25
	APPLY(VPADDQ, Z21, Z22, Z23, Z24, Z25)
	CARRY_AND_STORE
	RET

#define SWAP_LIMB(offset) \
	VMOVDQU64 offset(SI), Z16;   \
	VMOVDQU64 offset(DI), Z17;   \
	VPBLENDMQ Z17, Z16, K1, Z18; \
	VPBLENDMQ Z16, Z17, K1, Z19; \
	VMOVDQU64 Z18, offset(SI);   \
	VMOVDQU64 Z19, offset(DI)

// func swapLanes(a, b *element, mask uint8)
TEXT ·swapLanes(SB), NOSPLIT, $0-17
	MOVQ  a+0(FP), SI
	MOVQ  b+8(FP), DI
	KMOVB mask+16(FP), K1
	SWAP_LIMB(0)
	SWAP_LIMB(64)
	SWAP_LIMB(128)
	SWAP_LIMB(192)
	SWAP_LIMB(256)
	RET
