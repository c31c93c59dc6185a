/* What model.c needs of a kind of file. Each is called `series`, and record n holds n + 1. */
#include <stdio.h>
#include <stdlib.h>

#define STEPS 40
#define MUST(condition) ((condition) ? (void)0 : (fprintf(stderr, "%s:%d: not %s\n", __FILE__, __LINE__, #condition), exit(3)))

#ifdef __cplusplus
extern "C" {
#endif
void open_series(const char *variant, int step);
void put_record(int step);
void close_series(void);
void read_series(int records[STEPS]);
/* Makes some call of the library, with no effect on the records. */
void use_library(void);
#ifdef __cplusplus
}
#endif
