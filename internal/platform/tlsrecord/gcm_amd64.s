//go:build !purego

#include "textflag.h"

DATA byteReversal<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA byteReversal<>+8(SB)/8, $0x0001020304050607
GLOBL byteReversal<>(SB), RODATA|NOPTR, $16

// The counter offsets of a register's four blocks, and the step between registers.
DATA counterOffsets<>+16(SB)/8, $1
DATA counterOffsets<>+32(SB)/8, $2
DATA counterOffsets<>+48(SB)/8, $3
GLOBL counterOffsets<>(SB), RODATA|NOPTR, $64
DATA counterStep<>+0(SB)/8, $4
GLOBL counterStep<>(SB), RODATA|NOPTR, $16

// The terms x^127 + x^126 + x^121 of POLYVAL's polynomial, divided by x^64.
DATA polynomial<>+0(SB)/8, $0xc200000000000000
GLOBL polynomial<>(SB), RODATA|NOPTR, $8

// XOR3 is the VPTERNLOG truth table of a ^ b ^ c.
#define XOR3 $0x96

// EXPAND_ROUND turns the round key in X0 into the next one (FIPS 197, section 5.2).
#define EXPAND_ROUND(roundConstant, offset) \
	VAESKEYGENASSIST $roundConstant, X0, X1; \
	VPSHUFD $0xff, X1, X1; \
	VPSLLDQ $4, X0, X2; \
	VPXOR X2, X0, X0; \
	VPSLLDQ $8, X0, X2; \
	VPTERNLOGD XOR3, X2, X1, X0; \
	VMOVDQU X0, offset(AX)

// func expandKey(roundKeys *[11]block, key *[keySize]byte)
TEXT ·expandKey(SB), NOSPLIT, $0-16
	MOVQ roundKeys+0(FP), AX
	MOVQ key+8(FP), BX
	VMOVDQU (BX), X0
	VMOVDQU X0, (AX)
	EXPAND_ROUND(0x01, 16)
	EXPAND_ROUND(0x02, 32)
	EXPAND_ROUND(0x04, 48)
	EXPAND_ROUND(0x08, 64)
	EXPAND_ROUND(0x10, 80)
	EXPAND_ROUND(0x20, 96)
	EXPAND_ROUND(0x40, 112)
	EXPAND_ROUND(0x80, 128)
	EXPAND_ROUND(0x1b, 144)
	EXPAND_ROUND(0x36, 160)
	RET

// TAKE_COUNTERS puts the next four counter blocks in state. Z4 holds them byte-reversed.
#define TAKE_COUNTERS(state) \
	VPSHUFB Z6, Z4, state; \
	VPADDD Z5, Z4, Z4

#define APPLY(instruction, roundKey) \
	instruction roundKey, Z0, Z0; \
	instruction roundKey, Z1, Z1; \
	instruction roundKey, Z2, Z2; \
	instruction roundKey, Z3, Z3

#define XOR_AND_STORE(state, offset) \
	VPXORQ offset(SI), state, state; \
	VMOVDQU64 state, offset(DI)

// func xorKeyStream(roundKeys *[11]block, counter *block, destination *byte, source []byte)
TEXT ·xorKeyStream(SB), NOSPLIT, $0-48
	MOVQ roundKeys+0(FP), AX
	MOVQ counter+8(FP), BX
	MOVQ destination+16(FP), DI
	MOVQ source_base+24(FP), SI
	MOVQ source_len+32(FP), CX
	VBROADCASTI32X4 0(AX), Z16
	VBROADCASTI32X4 16(AX), Z17
	VBROADCASTI32X4 32(AX), Z18
	VBROADCASTI32X4 48(AX), Z19
	VBROADCASTI32X4 64(AX), Z20
	VBROADCASTI32X4 80(AX), Z21
	VBROADCASTI32X4 96(AX), Z22
	VBROADCASTI32X4 112(AX), Z23
	VBROADCASTI32X4 128(AX), Z24
	VBROADCASTI32X4 144(AX), Z25
	VBROADCASTI32X4 160(AX), Z26
	VBROADCASTI32X4 counterStep<>(SB), Z5
	VBROADCASTI32X4 byteReversal<>(SB), Z6
	VBROADCASTI32X4 (BX), Z4
	VPSHUFB Z6, Z4, Z4
	VPADDD counterOffsets<>(SB), Z4, Z4

loop:
	SUBQ $256, CX
	JCS done
	TAKE_COUNTERS(Z0)
	TAKE_COUNTERS(Z1)
	TAKE_COUNTERS(Z2)
	TAKE_COUNTERS(Z3)
	APPLY(VPXORQ, Z16)
	APPLY(VAESENC, Z17)
	APPLY(VAESENC, Z18)
	APPLY(VAESENC, Z19)
	APPLY(VAESENC, Z20)
	APPLY(VAESENC, Z21)
	APPLY(VAESENC, Z22)
	APPLY(VAESENC, Z23)
	APPLY(VAESENC, Z24)
	APPLY(VAESENC, Z25)
	APPLY(VAESENCLAST, Z26)
	XOR_AND_STORE(Z0, 0)
	XOR_AND_STORE(Z1, 64)
	XOR_AND_STORE(Z2, 128)
	XOR_AND_STORE(Z3, 192)
	ADDQ $256, SI
	ADDQ $256, DI
	JMP loop

done:
	VZEROUPPER
	RET

#define LOAD_BLOCKS(offset) \
	VMOVDQU64 offset(SI), Z0; \
	VPSHUFB Z6, Z0, Z0

// ADD_PRODUCT adds Z0 times hashKey to the low, middle and high parts in Z1, Z2 and Z3.
#define ADD_PRODUCT(hashKey) \
	VPCLMULQDQ $0x00, hashKey, Z0, Z8; \
	VPCLMULQDQ $0x01, hashKey, Z0, Z9; \
	VPCLMULQDQ $0x10, hashKey, Z0, Z10; \
	VPCLMULQDQ $0x11, hashKey, Z0, Z11; \
	VPXORQ Z8, Z1, Z1; \
	VPTERNLOGQ XOR3, Z9, Z10, Z2; \
	VPXORQ Z11, Z3, Z3

// FOLD is one 64-bit step of Montgomery reduction, from the part lower into the part upper.
#define FOLD(lower, upper) \
	VPCLMULQDQ $0x00, Z5, lower, Z8; \
	VPSHUFD $0x4e, lower, lower; \
	VPTERNLOGQ XOR3, Z8, lower, upper

// func hashBatches(hashKeys *[batchBlockCount]block, digest *block, data []byte)
TEXT ·hashBatches(SB), NOSPLIT, $0-40
	MOVQ hashKeys+0(FP), AX
	MOVQ digest+8(FP), BX
	MOVQ data_base+16(FP), SI
	MOVQ data_len+24(FP), CX
	VMOVDQU64 0(AX), Z16
	VMOVDQU64 64(AX), Z17
	VMOVDQU64 128(AX), Z18
	VMOVDQU64 192(AX), Z19
	VPBROADCASTQ polynomial<>(SB), Z5
	VBROADCASTI32X4 byteReversal<>(SB), Z6
	VMOVDQU (BX), X4
	VPSHUFB X6, X4, X4 // the digest; the upper lanes of Z4 stay zero

loop:
	SUBQ $256, CX
	JCS done
	VPXOR X1, X1, X1
	VPXOR X2, X2, X2
	VPXOR X3, X3, X3
	LOAD_BLOCKS(192)
	ADD_PRODUCT(Z19)
	LOAD_BLOCKS(128)
	ADD_PRODUCT(Z18)
	LOAD_BLOCKS(64)
	ADD_PRODUCT(Z17)
	LOAD_BLOCKS(0) // last, because only this product waits for the previous digest
	VPXORQ Z4, Z0, Z0
	ADD_PRODUCT(Z16)
	FOLD(Z1, Z2)
	FOLD(Z2, Z3)
	VEXTRACTI32X4 $1, Z3, X8
	VEXTRACTI32X4 $2, Z3, X9
	VEXTRACTI32X4 $3, Z3, X10
	VPXOR X8, X3, X4
	VPTERNLOGQ XOR3, X9, X10, X4
	ADDQ $256, SI
	JMP loop

done:
	VPSHUFB X6, X4, X4
	VMOVDQU X4, (BX)
	VZEROUPPER
	RET
