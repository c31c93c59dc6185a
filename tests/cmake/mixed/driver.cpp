extern "C" void model();

int main() { model(); }
