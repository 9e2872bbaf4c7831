/* Plain loops over narrow arrays of 60 million rows, without decoding or checksums. Prints CPU seconds. */
#define _GNU_SOURCE
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
enum { ROWS = 60480000, METERS = 10000, BLOCK = 512, TEXT_BYTES = 970000000 };
typedef unsigned __int128 u128;
typedef int64_t Lanes __attribute__((vector_size(64)));
static uint16_t *meters, *loads, *decivolts;
static uint32_t *registers;
static double *factors;
static uint64_t state = 1;
static uint32_t draw_integer(void) { return (state = state * 6364136223846793005 + 1442695040888963407) >> 33; }
static int64_t get_bits(double value) { int64_t bits; memcpy(&bits, &value, 8); return bits; }

static double sum_memory(void) { int64_t sum = 0; for (long i = 0; i < ROWS; i++) sum += get_bits(factors[i]); return sum; }
static double sum_by_meter(void) {
    static int64_t sums[METERS];
    for (long i = 0; i < ROWS; i++) sums[meters[i]] += loads[i];
    return sums[1];
}
/* The count, the sum and the sum of squares, in two fixed-point limbs each, as one 64-byte addition for each row. */
static double sum_exact_moments(void) {
    static Lanes sums[METERS];
    static int64_t limbs[6][BLOCK];
    for (long start = 0; start < ROWS; start += BLOCK) {
        for (int i = 0; i < BLOCK; i++) {
            double value = decivolts[start + i] / 10.0, square = value * value, parts[3] = {value, square, fma(value, value, -square)};
            static const double offsets[3] = {0x1.8p16, 0x1.8p24, 0x1.8p-20};
            for (int part = 0; part < 3; part++) {
                double high = parts[part] + offsets[part], low = parts[part] - (high - offsets[part]) + offsets[part] * 0x1p-45;
                limbs[2 * part][i] = get_bits(high) - get_bits(offsets[part]);
                limbs[2 * part + 1][i] = get_bits(low) - get_bits(offsets[part] * 0x1p-45);
            }
        }
        for (int i = 0; i < BLOCK; i++) sums[meters[start + i]] += (Lanes){1, limbs[0][i], limbs[1][i], limbs[2][i], limbs[3][i], limbs[4][i], limbs[5][i]};
    }
    double total = 0;
    for (int lane = 0; lane < 7; lane++) total += sums[1][lane];
    return total;
}
/* A quotient rounded to 20 places, as an integer. */
static double sum_quotients(void) {
    u128 sum = 0, scale = (u128)10000000000 * 10000000000;
    for (long i = 0; i < ROWS; i++) sum += (loads[i] * scale + registers[i] / 2) / registers[i];
    return sum;
}
static double count_values(void) { static uint32_t counts[512]; for (long i = 0; i < ROWS; i++) counts[decivolts[i] - 2100]++; return counts[9]; }
static double count_values_by_meter(void) {
    static uint32_t counts[METERS][512];
    for (long i = 0; i < ROWS; i++) counts[meters[i]][decivolts[i] - 2100]++;
    return counts[1][200];
}
/* These two need rows in time order. */
static double stream_lag(void) {
    static uint32_t previous[METERS];
    long count = 0;
    for (long i = 0; i < ROWS; i++) count += registers[i] - previous[meters[i]] > 2000, previous[meters[i]] = registers[i];
    return count;
}
static double stream_hours(void) {
    static int64_t sums[METERS], peaks[METERS];
    for (long start = 0; start < ROWS; start += 4 * METERS) {
        for (long i = start; i < start + 4 * METERS; i++) sums[meters[i]] += loads[i];
        for (int i = 0; i < METERS; i++) peaks[i] = sums[i] > peaks[i] ? sums[i] : peaks[i], sums[i] = 0;
    }
    return peaks[1];
}
/* A random tree with a factor of four rows on each edge: interns 64-bit names, and passes messages in doubles. */
static double eliminate_tree(void) {
    enum { FACTORS = ROWS / 4, SLOTS = 1 << 25, AHEAD = 16 };
    struct { uint64_t name; uint32_t id; } *table = calloc(SLOTS, sizeof *table);
    uint32_t *ids = malloc(8L * FACTORS), id_count = 0;
    uint64_t *names = calloc(2L * FACTORS + AHEAD, 8);
    for (long i = 0; i < FACTORS; i++) names[2 * i] = (draw_integer() % (i + 1) + 1) * 0x9e3779b97f4a7c15, names[2 * i + 1] = (i + 2) * 0x9e3779b97f4a7c15;
    for (long i = 0; i < 2L * FACTORS; i++) {
        __builtin_prefetch(&table[names[i + AHEAD] >> 39]);
        uint64_t slot = names[i] >> 39;
        while (table[slot].name && table[slot].name != names[i]) slot = (slot + 1) % SLOTS;
        if (!table[slot].name) table[slot].name = names[i], table[slot].id = id_count++;
        ids[i] = table[slot].id;
    }
    double *odds = malloc(8L * id_count);
    for (long i = 0; i < id_count; i++) odds[i] = 1;
    for (long i = FACTORS - 1; i >= 0; i--) {
        double *weights = factors + 4 * i, child = odds[ids[2 * i + 1]];
        odds[ids[2 * i]] *= (weights[2] + weights[3] * child) / (weights[0] + weights[1] * child);
    }
    return odds[0];
}
/* 10 million texts of 97 bytes in one buffer. */
static char *texts;
static double search_texts(void) {
    long count = 0;
    for (char *next = texts; (next = memmem(next, texts + TEXT_BYTES - next, "overcurrent", 11)); next++) count++;
    return count;
}
#define TIME(function) do { clock_t start = clock(); volatile double result = function(); (void)result; \
    printf("%s %.3f\n", #function, (double)(clock() - start) / CLOCKS_PER_SEC); } while (0)
int main(void) {
    meters = malloc(2L * ROWS), loads = malloc(2L * ROWS), decivolts = malloc(2L * ROWS), registers = malloc(4L * ROWS), factors = malloc(8L * ROWS);
    for (long i = 0; i < ROWS; i++) {
        meters[i] = draw_integer() % METERS, loads[i] = draw_integer() % 2000, registers[i] = 1000000 + draw_integer() % 100000000;
        decivolts[i] = 2200 + meters[i] % 100 + draw_integer() % 100, factors[i] = 0.5 + draw_integer() * 0x1p-31;
    }
    TIME(sum_memory); TIME(sum_by_meter); TIME(sum_exact_moments); TIME(sum_quotients); TIME(count_values);
    TIME(count_values_by_meter); TIME(stream_lag); TIME(stream_hours); TIME(eliminate_tree);
    texts = malloc(TEXT_BYTES);
    for (long i = 0; i < TEXT_BYTES; i++) texts[i] = "aeioubcdfgklmnprst   "[draw_integer() % 21];
    TIME(search_texts);
}
