#ifdef __cplusplus
extern "C" {
#endif

struct fault {
    int index, rank;
    char moment[16], victim[16];
};

/* For a model. */
void reach(const char *moment, int rank);
void put_mark(const char *name);
/* A negative number is none. */
int has_mark(const char *name, int number);

int next_fault(struct fault *fault);
/* How many calls there have been, on all ranks, since this fault became the next. */
int count_store_call(int index);
void strike(const struct fault *fault, int keeper);

#ifdef __cplusplus
}
#endif
